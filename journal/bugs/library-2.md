# library-2: a Java client kept the chunk count of a cluster that was created again

**Found by** a model testing the Java client. The cluster was restored with 512 chunks instead of 384, and its versions passed the old ones while the client was idle. Half of its reads then failed for good.

**Cause.** The client saw no rollback, and took a new chunk count only from a split, or in place of its cluster file's.

**Fix.** It forgets its routes whenever a topology's count before all splits differs from the known one. That costs nothing.

**Test.** `RollbackCheckTest.chunkCountOfARecreatedClusterIsAdoptedAlthoughTheVersionsHaveCaughtUp`.
