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
| Give up a server of which any one replica is cut off | A split into two halves would condemn nearly every server. Such a replica is repaired by itself, as described below. |

**Cost.** An isolated server sends two more heartbeats a second to each peer.

## One replica that is cut off

A server that still reached some peers was not repaired, even if one of its replicas reached none. That shard had no spare for as long as the links were down, and the planner did not know it.

Each shard's leader now reports for how long it has had no two-way link with a member. After the repair timeout, and at least 10 s, `UnreachableReplicas` has that one replica replaced as if its server were lost.
The leader measures the time because the coordinators' leader may change every 3 s, and a timer there would never expire. At most 8 shards are repaired in this way at a time, since a split of the network cuts off a replica of most.

The planner does not know the links, so the successor can be cut off too, and evenness can later choose the same server again. Either is replaced after another timeout, while the shard keeps its voters.
Barring such a server from new replicas for a while was rejected by reasoning: if the fault is the leader's, healthy servers are barred, and in a small cluster that blocks real repairs.

**Open, as partition-2.** If the leader reaches only one follower and no other server, the repair replaces the wrong replica, and never ends: in a simulation of five servers it chose a new successor every 20 s, the repair timeout,
for 15 minutes. No row is copied or lost, but the shard has no spare until the links heal. The planner would have to replace the leader's own replica. `shardWhoseLeaderReachesOnlyOneFollowerGetsASpare` is expected to fail.

**Tests.** `replicaThatReachesNoPeerIsRepairedWhileItsServerKeepsTheOthers`, `StalledServerTest.serverThatReachesOnlyTheCoordinatorsIsRepaired`, `serverWithOneWayLinksGetsNoReplicaUntilTheyHeal` and `noServerIsRepairedIfAllLinksBetweenServersAreCut`.
