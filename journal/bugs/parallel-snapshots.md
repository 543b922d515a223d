# Snapshots of many shards at once timed out halfway

**How it showed.** A client that took the snapshots of 1,000 shards at once under load got timeouts. [An earlier attempt](../decisions/suspicions-backup.md#parallel-snapshots) with small
shards did not reproduce that. `ParallelSnapshotsTest` does, in the simulator: its links need several timeouts to carry one page of every shard.

**Cause.** Each stream limited its own window, down to one page, but nothing limited their sum. With 1,000 streams a page waits behind 999 others while its timeout runs, and each
repeated request adds another copy to the queue. That the original run had this cause is an inference.

**Fix.** `SnapshotSlots` limits the requests of all streams of a client. The others wait in the client, where no timeout runs.

| Option | Verdict |
|---|---|
| Limit the open streams | Not built. A sink that merges all shards resumes none until all are open, and would deadlock. |
| Limit only the pages | Not built. All snapshots would be open, and a shard closes one that is not read for 30 s. |
| 64 requests, pages before new streams | All slots can collect at the slowest server, which must then deliver 16 MiB within the timeout. |
| The same with 16 to 64, halved by a reply that takes over 750 ms | Chosen |

The first version of the test failed with both of the last two. The guess was that the slots had collected at one server. A trace showed that the test was wrong: its keys shared tags,
so one page of 40 kB alone needed 6.7 s of a timeout of 4 s. It now writes keys without tags, with the same links and timeout.

A slot is also freed after 5 s without a reply, so that a silent server blocks the others for no longer. The slowest server must still deliver 16 pages, or 4 MiB, within the timeout.
