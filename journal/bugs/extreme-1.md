# extreme-1: an incremental backup of a dense cluster failed after its upload

**Found by** a model [testing at the limits](../decisions/check-0.8-limits.md).

**How it showed.** With 4,000 or 10,000 shards on three servers, the second backup exited 75, because no server answered. Peak resident memory rose from 0.8 to 1.6 GiB, and a server had 1,819 threads.

**Cause.** The job sends one `CollectParts` task for each 32 shards, all at once. Each got a thread, started up to 64 more, and held every part of every base layer. The `CheckLayers` tasks of a prune or an unfinished backup were as numerous.

**Fix.**

- `TaskQueues` runs four tasks of these two kinds at a time for each repository. A waiting task has no thread. Verification and merges already had bounds.
- `FileCheck.listShare` keeps only the task's share while it reads each layer, also in a verification. The shares are the same as before, so servers of two releases can divide one job.
- A check of layers has at most four items for each server, because each item decodes every layer.

One pool for all repositories would let a hung mount block the others ([jobs-8](jobs-8.md)). A pool for each would keep its threads on a hung mount after that has been replaced, so a cancelled task frees its slot at once instead.

**Tests.** `ServerWorkersTest`, which fails without the queue, and `TaskQueuesTest`. In one run with 10,000 shards, at a load average of 100 to 170, peak resident memory was 676 to 839 MiB after the full backup, and 741 to 843 MiB after the increment, which succeeded.

**Cost.** A dense server with a slow repository overlaps fewer requests. Each `CollectParts` task still decodes every base layer, so that work grows with the square of the shard count; larger groups would change the repository's files.
