# A sole coordinator granted a used shutdown token again

**Found by** a model studying the known issues, on real processes. The cluster had one coordinator and three servers. The coordinator and server 2 were copied after a
clean shutdown. Servers 1 and 2 then acknowledged a write. The copies were put back and started with server 3. `GET` returned the old value, also after server 1 had returned.

**Cause.** A token proves that a disk is current only while its granting group remembers the grant. A group of one forgets it with one old disk. So promise 9 for a
shard, which had only one wrong disk, depended on a group that the promise excludes.

**Fix.** A group of fewer than three voters refuses every token and every cancellation. That also covers a coordinator whose disk is from before its group grew.
A server whose topology has fewer than three coordinators writes no token.

| Option | Verdict |
|---|---|
| Refuse only with one voter | Two voters keep a grant through one old disk, but a former group of two can form again from a removed coordinator ([history-1](history-1.md)). |
| Only the coordinator refuses | Safe, but peers do not revoke a server that left a token. After a clean shutdown of one server, a crash of another would then wait. |
| Let a shard grant the servers' tokens | At a cold start no shard has a leader before its tokens are granted. |

**Cost.** With fewer than three coordinators, a shard whose servers were all shut down cleanly waits for all three, or for `recover --trust-disks`.

**Test.** `SoleCoordinatorTokenTest`. Without the fix the history check reports the stale read.
