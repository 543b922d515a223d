# seed-114014207: a full disk gave up its rows beside a rebuild, and one lost disk then lost the shard

**Found by** the simulator, in one of 15,000 new seeds at 575ce79d. A model diagnosed it. Release 0.7.0 has the same code. It was not tried on processes.

**How it showed.** All three replicas of a shard waited for a rebuild's source for good. Its rows were gone, after only one bad disk:

| Simulated time | Event |
|---|---|
| Before 4.1 s | Node 5 is behind the log. It discards its state for a snapshot of node 4, and goes on acknowledging entries. |
| 4.11 s | Node 4's disk becomes full, so the leader, node 7, withholds entries from it. |
| 4.20 s | The leader's rows are over a tenth smaller than node 4's. Node 4 requests a rebuild to free space, ends node 5's transfer, and discards its intact state. |
| 5.18 s and 5.57 s | Node 7, which has the only state, gets an old disk and then an empty one. |

**Cause.** Log retention keeps a majority from discarding its states together, but only for replicas that fall behind the log. `Follower.rebuildIfShrunk` discards an intact state outside that rule,
and asked nothing about the third replica. The model searched requested rebuilds and lost disks only apart, because a request was taken to mean that the disk is the group's one bad disk. A full disk is not one.

**Fix.** A replica requests that rebuild only when `RaftRetention.quorum_index` exceeds its applied index. A quorum without it then durably holds a later state. The replica stops applying at its request,
so no member of that quorum can fall behind the log, or pass the same test, until it has a state again. Leaders of 0.7.0 send that index too, so no message changes and no version gate is needed. The simulator is unchanged.

**Rejected.** To let the leader send its row size only while the other voters have states. Two full followers would get it at the same time, and a leader of 0.7.0 would not check.

**Test.** `FullDiskRebuildTest`; both of its tests fail without the fix. In `rebuild.pml` the search `full-disk-rebuilds` passes, and the race `space-freed-before-quorum` shows the loss.

**Cost.** A full disk gets that space back only after the other replicas have flushed, and after a peer's rebuild has ended.

**Not covered.** With two lost disks in turn, that search finds a loss. Its shortest traces need the model's `quorumIndex` to go on counting a lost disk, which the leader's does not. One trace remains without that:
a granted request stays unanswered while a second replica loses its disk and catches up by the log; the second then frees space too, before it has applied that log; and then the third disk is lost.
In the product the first disk must also have regained space meanwhile, or the leader would withhold nothing from the second. That was not reproduced.

**Wrong guess.** That the simulator had exceeded its limit, because it does not ask whether other nodes are rebuilding when it damages a disk. The promise does not either.
