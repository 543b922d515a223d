# limits-3: With many chunks, a router failed a healthy shard's rows while their former owner had no quorum

**Found by** a model testing the system's limits. A reshard moved 1.8 million chunks, and the former owner then lost its quorum. A router with the old routes failed 985 of 1,000 reads after 2 s, and 717 after 45 s. With 4,096 chunks no read failed.

**Cause.** A miss refetched only its own page of 4,096 chunks, and at most one page in 500 ms, because a hint usually corrects the route. An unavailable shard gives none, and the map had 440 pages.

**Fix.** A miss fetches [what has changed in the whole map](../decisions/route-refresh.md). A silent server counts as a miss too. The same scenario on real processes now fails none of its first 1,000 reads.

**Cost.** A coordinator keeps 8 bytes for every 64 chunks. At cluster version 8 a refresh reads the whole map, in pages of 65,536 chunks, at most every 2 s.

**Tests.** `StaleRoutePagesTest.readsOfManyPagesReachTheNewOwner`, which was expected to fail; `RouteRefreshTest`, `RouteDeltaTest` and `ChunkOwnersTest`.
