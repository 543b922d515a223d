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

The planner does not know the links, so the successor can be cut off too. It is replaced after another timeout, while the shard keeps its voters.
Barring such a server from new replicas for a while was rejected by reasoning: if the fault is the leader's, healthy servers are barred, and in a small cluster that blocks real repairs.

## partition-2: a leader that reaches only one follower

The repair replaced the wrong replica, and never ended: in a simulation of five servers it chose a new successor every 20 s, the repair timeout, for 15 minutes. That had four causes.

| Cause | Fix |
|---|---|
| The two least loaded servers took turns as successors | The topology lists the servers that a change has given up until it ends. Each other server is tried before one of them. |
| Only the far end of a cut link was replaced | The leader's own replica is, once two working servers have failed with it and a follower hears the second. That leader hands over. |
| With commit witnesses such a leader has no quorum. The follower took over, and handed back to the preferred leader every 3 s, for ever. No timer lasted for a timeout. | A preferred leader with a cut link to a voter gets one attempt, until that link heals. |
| A cut link between two followers was reported and never repaired | The leader times it, and selects the end that suspects more peers. After a tie the older voter goes, so a wrong choice costs one copy. |

The third was hidden by the test that was expected to fail: it failed for this new reason since commit witnesses exist.

**Tests.** `shardWhoseLeaderReachesOnlyOneFollowerGetsASpare`, `repairTriesEachSuccessorInTurn`, `replicaThatReachesNoPeerIsRepairedWhileItsServerKeepsTheOthers`, `StalledServerTest.serverThatReachesOnlyTheCoordinatorsIsRepaired`, `serverWithOneWayLinksGetsNoReplicaUntilTheyHeal` and `noServerIsRepairedIfAllLinksBetweenServersAreCut`.
