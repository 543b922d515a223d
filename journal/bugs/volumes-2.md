# volumes-2: a Java client kept the routes of a history that a restore had undone

**Found by** a model testing restores of volumes. A shard was added after the snapshots. A client that outlived the restore then failed a third of its writes, which it sent to that shard, until it was recreated.

**Cause.** Versions repeat after a restore, and the client discarded each topology and route page with a lower one. By reading, its map version from the lost history also passed the two checks that
[keep a retry from being applied twice](../decisions/write-deduplication.md) across a move. That was not reproduced.

**Fix.** A restore closes every connection. After any disconnect, at its next message, a Java client asks the coordinators' leader for the topology and the map version (`RollbackCheck`). A linearizable answer
below what the client knew before it asked proves a rollback, and so does another topology of the same version. The client then forgets its routes, leaders and map version. That is safe even without a rollback: routes are hints, and a lower map version only causes refusals.

| Option | Why not |
|---|---|
| Accept every lower version | Any coordinator replica answers those queries, however stale. |
| Forget the map version at every disconnect | It needs no coordinator, but one dead server would cause a refused log entry for many writes of every client. |
| An id for each history | The nodes do not know that they were restored. |

**What remains.** Until the answer arrives, writes carry the old map version. That matters only for a chunk that moves in that time, and a restored cluster starts under a hold.

**Cost.** At most one linearizable query every 2 s from each Java client, while it loses connections. Routers need none.

**Tests.** `RollbackCheckTest`.
