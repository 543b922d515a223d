# coordinator-1: shedding moved chunks out of their placement rule

**Found by** a model testing the coordinator. A disk above 90% shed the chunks of a rule with one shard, and `status` then said balanced.

**Cause.** `ChunkRepair.shedChunk` passed the donor as the drained shard, so the rule seemed to allow no shard, and the exception for drains applied.

**Fix.** Shedding names no drained shard. Only a drain now breaks a rule, as the search for violations assumes.

**Cost.** A disk cannot shed chunks that a rule ties to it, and `status` says that it sheds none. A repair that needs that room waits, as it did for rules with several shards.

**Test.** `CapacityTest.fullServerShedsNoChunkOutOfARuleWithOneShard`.
