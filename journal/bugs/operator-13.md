# operator-13: `node add` kept an old id in the cluster file

**Found by** a model testing the operator's commands, on real processes.

**How it showed.** server-4 was removed over HTTP and added again. The cluster assigned id 8, the file kept id 7, and the server never joined.

**Cause.** Entries were compared with the cluster by name, and any entry with the added name was taken for a retry's own.

**Fix.** The leader's node list now has the ids. An entry with the added name or a `leaving` mark is dropped unless its id is a member.

**Tests.** `MembershipCommandsTest.removedNodeNeitherReturnsByAReplayNorPassesAnythingToItsSuccessor`.

**Rejected.** The topology query, which already has the ids, but may be stale. It could make a node that has just joined appear removed.

**Cost.** One more field in `GET /v1/shards`.
