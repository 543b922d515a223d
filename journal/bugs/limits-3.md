# limits-3: With many chunks, a router fails a healthy shard's rows while their former owner has no quorum

**Open.** Its test is expected to fail.

**Found by** a model testing the system's limits. A reshard moved 1.8 million chunks, and the former owner then lost its quorum. A router with the old routes failed 985 of 1,000 reads after 2 s, and 717 after 45 s. With 4,096 chunks no read failed.

**Cause.** `RouteTable.onOwnerUnavailable` requests a fetch that is not urgent. Those are limited to one page of 4,096 chunks in 500 ms, because a hint usually corrects the route. An unavailable shard gives none.

**Proposed fix.** When a shard is unavailable, fetch all pages that name it, or ask the coordinators for the changes since the page's map version.

**Test.** `StaleRoutePagesTest.readsOfManyPagesReachTheNewOwner`.
