# founder-1: an absent founder counts as an empty disk (open)

**Found by** the simulator, in one of about 60,000 seeds: 303177 on commit 6c4d48d5. A shard [formed without a lost founder](bug-operator-10.md). A second replica then lost its disk, and the founder returned. The shard never served again.

**Cause.** The founder never had a replica, so its disk is empty for this group. Two empty disks of three wait, although the third holds every write.

**Why it stays.** No replica can tell this from a founder that joined, committed a write with the second replica alone, and then lost its disk too. Going on would lose that write without a sign.
The third replica could record that it has never seen the founder, but a founder with its own permit can join without the third. The coordinator would have to commit each permit, and servers
would have to ask it in every recovery. That changes the recovery protocol for a wait that loses nothing, so it was not built.

**Way out.** `recover --trust-disks`.

**Test.** `LostFounderTest.shardSurvivesAnEmptyDiskBeforeTheFounderReturns` is expected to fail, and checks the way out.

**Wrong guess.** The test first showed an old shard waiting too, which looked like a worse bug. Its own filter dropped every batch that held a message of the new shard.
