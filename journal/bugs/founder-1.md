# founder-1: an absent founder counted as an empty disk

**Fixed in 0.7.0** by [explicit history](../decisions/explicit-history.md): a shard becomes active only when every replica has recovered, so no founder is absent from an active shard, and the list of founders is gone. `FirstStartTest.shardSurvivesAnEmptyDiskBeforeTheFounderHasItsReplica` covers it. The rest of this file describes 0.6.2.

**Found by** the simulator, in one of about 60,000 seeds: 303177 on commit 6c4d48d5. A shard [formed without a lost founder](operator-10.md). A second replica then lost its disk, and the founder returned. The shard never served again.

**Cause.** The founder never had a replica, so it joined with an empty one. Two empty disks of three wait, although the third holds every write.

**Fix.** A shard that becomes active beside a silent founder keeps its list of founders in the topology. A founder whose stored topology predates the shard writes the first entry from that list, as it would have at the formation,
and then recovers like any replica. If its disk is current, that log is the truth. If it is old, so is that log, and it is the group's one wrong disk: `recovery.pml` already lets any disk go back to the first entry.
A wiped server has no stored topology, and still joins empty.

| Rejected | Why |
|---|---|
| The third replica records that it never saw the founder | A founder with its own permit can join without the third. |
| The coordinator commits each permit | Servers would have to ask it in every recovery. |
| Survivors ignore the founder until both are up | `recover --trust-disks` needs them to hear it. |

**Wrong guesses.** At first no fix seemed possible without the coordinator, because only the founder's *replica* was considered, and not its topology. And the test first showed an old shard waiting too: its own filter dropped every batch that held a message of the new shard.

**What remains.** A founder without any disk, as one that missed a new cluster's first start, equals a wiped one. If another replica is wiped and does not recover before that founder starts, the shard waits for `recover --trust-disks`.

**Why it is left.** The waiting nodes see two empty disks and one log. They see the same if the founder had joined, had committed a write with the second replica alone, and both were wiped. Going on loses that write, and waiting loses nothing.
Only a record outside the three could tell the cases apart: the coordinators would commit a grant for each founder's first start, before it counts. That looks safe, but is a new protocol with stored state, against a wait that one command ends. It was not built.

**Cost.** Until such a shard's replicas change, a founder's disk from before `shard add` counts as old instead of empty. Beside a second wrong disk, which promise 9 excludes, it can then lose writes where it waited before.

**Test.** `LostFounderTest.shardSurvivesAnEmptyDiskBeforeTheFounderReturns`, also with a wiped founder, which must wait.

**Expected to fail.** `FirstStartTest.shardSurvivesAnEmptyDiskBeforeTheFounderFirstStarts`.
