# `found_damaged_replicas_total` stayed 0 after a store replacement

**Found by.** A model that audited 0.5.0.

**Cause.** The node restarts to replace its stores, and the counter lives in memory. So `ShardfenceReplicaDamaged` could miss the worst damage.

**Fix.** A server whose start completes a replacement begins the counter at 1. The number of replicas is unknown then, because the log may be unreadable.

**Tests.** `ReplacedStoresTest.onlyTheStartThatReplacesTheStoresReportsIt`, `StoreReplacementTest.storeWithDamageInLevel0IsReplacedOnlyOnceBothPeersAreIntact`.
