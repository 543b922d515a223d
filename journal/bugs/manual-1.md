# manual-1, manual-2: nodes that joined after the volume snapshots

**Fixed in 0.7.0** by [explicit history](../decisions/explicit-history.md): a server serves only once it is verified, and an unknown peer is admitted only if it is verified or introduced. That replaced the suspension and both timeouts of 5 s. The proof below assumed that a shard must serve after a cold start without any coordinator. The four tests that expected a failure now assert the opposite. The rest of this file describes 0.6.2.

With [markers](../decisions/volume-markers.md), `restore --volumes` gives the restored nodes a history id that no later node has, so the rules for unknown peers matter only for volumes without them. The test is `VolumeMarkerTest.laterNodesThatStartFirstServeNothingAndSpoilNoVolume`.

**Found by** a model following the manual's restore procedure. Nodes that joined after the snapshots have none, so they started with their own directories. One such server's heartbeat logged the permanent rollback.
Two elected a leader and lost 445 of 8,200 acknowledged writes. Three replaced a restored shard. Two such coordinators formed a second group.

**Cause.** They have the cluster's creation id, and nothing else was compared. [Branches](../decisions/diverged-logs.md) do not help: the restored replicas have heard from every member that they know.

**Fix.** No rule may rest on one node's topology alone, because a node that missed a real addition sees the same messages.

| Node | Rule | After a real addition |
|---|---|---|
| Coordinator leader | A node whose id it has never assigned is no evidence of a rollback, and gets no token. | If the coordinators alone have lost the addition, a member's heartbeat shows it. |
| Coordinator leader | After a read confirmation it suspends such a server, if a majority of its own servers have no lost placement. The server saves that. | The suspension ends when the log has that server's placement, or a rollback. |
| Coordinator | It treats a server whose id was assigned again in the same way. The topology records the leadership that added each node, and the heartbeat repeats that join id. | The join ids are equal. |
| Server | It takes no message for a replica from an id above its topology's, unless one of its replicas names that node, or it has been without the coordinator leader and a leader of one of its groups for 5 s. | A coordinator tells it, or it waits 5 s. |
| Coordinator | Likewise, but only until it has had no known leader for 5 s. | The same, or it waits 5 s. |

| Other option | Why not |
|---|---|
| Refuse the connection | A stale node could not learn the topology from a new coordinator, nor serve a new router. |
| Make the later server exit | If the coordinators alone have lost entries, it may have the only rows, and the member that shows this may start later. |
| Log the rollback if no member is heard for a while | The restored servers may start last. No chunk moves without them anyway. |

## What cannot be fixed

- **Later servers that hear no coordinator** (manual-1). If they can recover a group by themselves, their disks and messages are those of a run without a restore in which all other nodes are down. A shard must serve in that run.
  Only clients that reach those servers are affected.
- **Later coordinators that start first** (manual-2). Let c4 and c5 have replaced c1 and c2. The restored c3 hears them, and not c1 and c2. That is the run without a restore in which c3 alone has an old disk, where it must recover from them.
  Likewise a restored server must take the topology of coordinators that have replaced all that it knows.

Two gaps could be closed, by a join id in the handshake, which I did not build: a server with a reused id reaches restored replicas until it is suspended, and a coordinator with one is taken for the member.

**One later coordinator at a later outage** (suspend-1), or beside a running sole one (suspend-4), is now [discarded by a log entry](suspend-1.md).

So the manual's procedure now empties the directories of later nodes.

**Wrong guess.** My first fix relied on a saved suspension against reused ids. The finder then kept the later servers off until `node add` had run, which is the natural order. Its script also showed that the ids which were added again must not count for the majority.

I also assumed that any known member tells a stale server of a new one. A follower does not, so in one test a shard stayed unavailable with two intact replicas while the coordinators were down (suspend-2).
Hence the server's 5 s, at the price that a restored server without any leader follows a later one.

**Cost.** A server that missed an addition, and hears no coordinator leader, ignores the new node for up to 5 s. If the coordinators lose an addition, and no server from before it is left, the
leader only warns. Three fields in heartbeats, 13 bytes in the topology for each node that was ever added, and one key in a suspended server's store.

**Tests.** `LaterNodeTest`, `joiners.pml`.

**The model** first had one member for all, and 20 states, below the 1,000 that `ModelCommandTest` requires of every search. It now has seven members, and the majority that a suspension needs.
