# recovery-4: a survivor that has missed a move blocks the recovery of a lost quorum

**Found by** a model testing recoveries.

**How it shows.** One host, with a coordinator and a server, is down while a small reshard commits. The other two zones are then lost. `recover --lost-nodes` asks for `recover --coordinators`, which exits 3: "several shards own the positions". All 2,000 rows stayed unavailable, and 1,498 in another run, although only 6 of 256 chunks were disputed.

**Cause.** `RecoveredMap` refuses any chunk with two owners or none. After `--lost-nodes` that is ordinary: the survivors of different shards lag differently, and a closed move leaves no record for `decideMoves`. A shard that doubts its ownership serves only after a finished recovery.

**Fix.** From cluster version 9, `ChunkClaims` gives every chunk one owner, and each shard then corrects itself as it would to a surviving map. [The decision](../decisions/recovery-orders.md) has the rules.

The test showed a second fault: the surviving coordinator confirmed its outdated map to the lagging donor, which then served the stale rows of the moved chunk. `recover --lost-nodes` now continues first the shards
that have a later map version than the coordinators, whose reports show the rollback.

**Tests.** `RecoveryOutageTest.latestOwnerKeepsAChunkIfTheSurvivorOfOneShardHasMissedAMove`, `RecoveredOwnerTest`, and `recovered_owner.pml` with two races.

**Cost.** Beside rolled-back coordinators, the lagging shards now serve nothing until `recover --coordinators` has ended.
