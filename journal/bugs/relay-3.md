# relay-3: an idle Java client kept a route of the history before a restore

**Found by** a model testing the fix of [volumes-2](volumes-2.md). While the client was idle, the restored cluster's versions caught up with those that it knew. A third of its writes then failed, for a shard that no longer existed.

**Cause.** `RollbackCheck` saw no lower version. For an owner that is not in the topology, the client fetched only the topology again.

**Fix.** It also fetches the route page, at the usual bounded rate. That costs nothing otherwise.

**Test.** `RollbackCheckTest.routeToAnAbsentShardIsFetchedAgainAlthoughTheVersionsHaveCaughtUp`.
