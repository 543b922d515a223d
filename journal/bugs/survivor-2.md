# survivor-2: a shard without a survivor blocks `recover --coordinators` for good

**Open.** Found by a model reading the recovery's survey, and reproduced in the simulator.

**How it shows.** One of three shards loses all its servers, and `recover --lost-nodes` declares that. The coordinators then start empty. `recover --coordinators` waits for a leader of that shard, also with `--accept-data-loss`.
The other shards serve while their servers run. A shard that has a survivor is not affected, because `recover --lost-nodes` gives it a leader.

**Cause.** The map is rebuilt from the chunks that each shard claims, so the survey and the fence wait for all shards.

**Fix left to try.** Skip a shard that the operator has given up, and assign it the unclaimed chunks. Empty coordinators cannot log that declaration, so the request would have to name the nodes, and every later leader of the recovery must know them.
The recovery also ends only when every shard has accepted the new history. It was not built, because it changes the request, the log and the rule for unowned chunks.

**Way out.** Coordinators that have only lost entries still allow `salvage` of every shard. Empty ones do not, so restore a backup into a new cluster. Until the servers restart, clients can still read the other shards' keys.

**Test.** `ShardWithoutSurvivorTest.emptyCoordinatorsAreRecoveredBesideIt`, expected to fail.
