# aging-2: a completely full server never deletes the replicas that were rebuilt elsewhere

**Found by** a model testing long-lived clusters.

**How it shows.** Another file takes the last free bytes of a server's disk, and its replicas are rebuilt on other servers. 90 s later it still had over 60 MiB of rows and no free byte. `status` said "all up", and did not name the server.

**Cause.** `ServerNode` applies a topology that changes its replicas only after a flush has saved it, and that flush needs the space that the deletion would free.

**Fix.** A full disk counts as stalled, so all its replicas are rebuilt elsewhere. If a server then has no assigned replica, is out of space, and still has its table files after 30 s, it deletes both stores and restarts,
by the path that replaces damaged stores. That needs one directory, for which it deletes `startup-reserve`. To the cluster it is a server with an empty disk.

| Rejected, by reading | Why |
|---|---|
| A reserve file for the flush | The flush writes all that two memtables hold, up to 256 MiB, and the blocked log takes freed space first. [Full disks](../decisions/full-disks.md) rejected that size. |
| Unlinking the table files before the removal is durable | After a crash the replica would have holes, and a server that misses its removal and is added again keeps its state. |

**Tests.** `RepairSpaceTest.completelyFullServerDeletesTheReplicaThatWasRebuiltElsewhere`, `completelyFullServerKeepsAReplicaThatNoOtherServerCanTake`, and `ReplacedStoresTest`.

**Cost and limit.** The restart ends that server's client connections. A full server that keeps some replicas, because no other server can take them, still deletes the removed ones only when a flush fits.
