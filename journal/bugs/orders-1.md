# orders-1: `recover --coordinators` serves rows from before two moves, and names no range

**Open.** 0.7.0 does the same.

**Found by** a model attacking the fix of [recovery-4](recovery-4.md). A server with shards 0 and 2 is down. A range moves from 0 to 1, takes writes, and moves on to 2. The other two servers of those shards and all coordinators are lost.
After `recover --lost-nodes --accept-data-loss` and `--coordinators`, all 103 keys had their values from before the first move, in 2 of 2 runs. Shards 0 and 2 got a loss verdict, but no range was named. With surviving coordinators it is named.

**Cause.** `ChunkClaims.assignClaimedChunks` sees only the claim of the lagging first owner. Shard 1 knows that it gave the chunks away at a later map version, but `HistoryFencing.createInventory` omits those hints.

**Fix left to try.** Report each donor's hints with their versions, and treat a claim below a hint's version as outdated. `Ownership.assign` merges neighbouring hints and their versions, so that must change first.

**Test.** `UnnamedLossTest.firstOwnerServesNoRowsFromBeforeTwoMoves`, which is expected to fail. `RecoveryOrdersTest` misses this kind, because it accepts stale rows after any loss verdict.
