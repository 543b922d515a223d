# survivor-1: no stop is OK once half of the witness shards have no survivor

**Open.** Found by a model reading [the design](../decisions/witness-shards.md), and reproduced in the simulator.

**How it shows.** Of two shards, one loses all its servers, and `recover --lost-nodes` declares that. A stop places its hold, but stays `retryable`. The other shard serves. By reading, it would not after a start of all nodes.

**Cause.** A stop needs most witness shards, their set never changes, and a shard without a survivor cannot be recreated.

**Fix left to try.** Count only the witness shards that have a survivor. If more than half are lost, an acknowledged stop may be on none of the others, so coordinators on old disks could be accepted without it.
The operator would have to waive that, in a step that outdated coordinators cannot miss. It was not built: such a cluster takes no backup either, and its rows must go to a new one.

**Way out.** `salvage` needs only the hold, and no OK.

**Test.** `ShardWithoutSurvivorTest.stopSucceedsAfterHalfOfTheWitnessShardsAreGivenUp`, expected to fail.
