# history-8: one disk from before a recreation replaces the new cluster's rows

**Found by** a model testing old disks. It emptied all directories, created the cluster again from its file, and then started one server with its earlier directory. That server won an election with its higher term,
and all 300 new writes were lost. Its heartbeat also logged the permanent rollback.

**Cause.** Only the file's `cluster_id` identified a cluster, and entry 1 of every group is the same in both.

**Fix.** The leadership id of a cluster's first entry is its creation id. Every topology carries it, and nodes compare it in the handshake. An empty node has none and accepts everyone; it closes the other creation's
connections when it learns its own, before it opens a replica. All clusters from 0.5.0 and earlier share one id, so they are told apart from new ones, but not from each other.

| Other option | Why not |
|---|---|
| The first leader of every group begins a branch | It protects the rows, but the old server's heartbeat still ends all moves. |
| The id in every message | Bytes and a copy on the write path, for what a connection can check once. |
| Coordinators compare it with servers from their first entry | Coordinators that all lost their disks would refuse every server. The manual promises that they log the rollback, and that the cluster can still be backed up. They wait until a shard of their own has formed. |

**What remains.** The refused node counts as down until the operator empties it. The finder's script also crashes a second replica, so it now ends with a shard that waits, instead of with lost rows.
An old server that runs *while* the cluster is created can be heard before a shard forms. The new, empty cluster then logs the rollback, and must be created once more. A client does not compare the id.
After all coordinators were bootstrapped again, a server that is emptied takes their id, and its peers refuse it. A model that tested this found [three more gaps](origin-1.md).

**Cost.** 8 bytes in a handshake, and one flush on each coordinator.

**Model.** I changed none, because a refused node is a silent one. The three gaps were all in *who* is refused. `creation.pml` was written afterwards: it re-creates this bug, the three gaps and two other mistakes, and finds no more within its bounds.

**Tests.** `LostTopologyTest.diskFromBeforeTheRecreationChangesNothing`, `RefusalTest`.
