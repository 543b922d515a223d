# partition-1: a server that reaches only the coordinators was never repaired

**Found by** a model reading the repair code, and confirmed in the simulator: after ten repair timeouts the server still had its replicas, so their shards had no spare.

**Cause.** Repair counted only a server's silence towards the coordinators, and its own report of a stall.

**Fix.** A server that has had no two-way link with any member of its groups for 4 s names those peers in its heartbeat. The coordinator counts it as [stalled](../decisions/stalled-servers.md) if two of them work and have links themselves.
So the survivor of two dead servers is not given up, and neither is any server when all links are cut. Raft heartbeats now say whether the sender hears the receiver, which shows one-way cuts.

The server keeps asking its former peers after its last replica has moved. Otherwise it would look healthy, get new replicas, and block each such move for a repair timeout. A restart forgets those peers, and costs one such round.

| Other option, by reasoning | Why not |
|---|---|
| The server declares itself stalled | It cannot tell dead peers from cut links. |
| The leaders' reports of unreachable members decide | They end with the server's last replica. |
| Give up a server of which any one replica is cut off | A split into two halves would condemn nearly every server. That case needs a planner that knows the links, and is not covered. |

**Cost.** An isolated server sends two more heartbeats a second to each peer.

**Tests.** `StalledServerTest.serverThatReachesOnlyTheCoordinatorsIsRepaired`, `serverWithOneWayLinksGetsNoReplicaUntilTheyHeal` and `noServerIsRepairedIfAllLinksBetweenServersAreCut`.
