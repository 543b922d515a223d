# lineage-2: Concurrent ranges of large rows collapsed

**Found by** a model attacking the fix of [connectors-4](connectors-4.md), with which it was new. 100 clients listed 40 keys with values of 1 MB. 793 of 813 requests timed out, where 0.7.0 answered all, and `GET`s of another tag failed.

**Cause.** A query made up to 32 store calls within one timeout, however long each waited, and was admitted as one read.

**Fix.** A query that can retain its snapshot ends after 50 ms. Under load that is one call, as before, and each continuation is admitted again. Passing each call through `ReadScheduler` was rejected: its refusal would have to end the query in the same way.
A client of 0.7.0 cannot continue a snapshot, so its queries keep their 32 calls, and their instant.

**Test.** `RangeInstantTest.queryWhoseStoreCallWaitsEndsEarlyAndKeepsItsInstant`.
