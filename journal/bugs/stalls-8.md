# stalls-8: a drain was accepted although its rule left it no room

**Found by** a model testing stalls. The drain filled the only allowed shard, which then shed chunks outside the rule.

**Cause.** `CapacityCheck` summed the room of all active shards, while the drain uses only those of each rule.

**Fix.** The shard's part under each rule must also fit on that rule's shards. Each part is checked by itself, because filling them in turn could reject a drain that fits.

**Cost.** Two rules whose parts fit separately, but not together, still pass if other shards have room. That drain waits, and says so.

**Test.** `CapacityTest.drainIsRejectedIfTheShardsOfARuleLackRoom`.
