# orders-1: `recover --coordinators` serves rows from before two moves, and names no range

**Found by** a model attacking the fix of [recovery-4](recovery-4.md). A server with shards 0 and 2 is down. A range moves from 0 to 1, takes writes, and moves on to 2. The other two servers of those shards and all coordinators are lost.
After `recover --lost-nodes --accept-data-loss` and `--coordinators`, all 103 keys had their values from before the first move, in 2 of 2 runs. Shards 0 and 2 got a loss verdict, but no range was named. With surviving coordinators it is named.

**Cause.** `ChunkClaims` saw only the claim of the lagging first owner. Shard 1 knew that it had given the chunks away at a later map version, but its inventory omitted those hints. 0.7.0 does the same.

**Fix.** From cluster version 9, a hint keeps the id and the exact version of its move, and the inventory lists them. A claim below such a version is outdated: its rows are saved as `moved-*`, and the range is named.
See [the decision](../decisions/missed-arrivals.md), which also has the costs.

**Test.** `UnnamedLossTest`, which failed without the fix. On real processes, the range is now named and its 103 keys are refused. `RecoveryOrdersTest` had accepted stale rows after any loss verdict, and now compares them with `SurvivingEvidence`.
