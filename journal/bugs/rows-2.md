# rows-2: A rebuild spreads a wrong staged row, and the scrub then outvotes the right replica

Open. **Found by** a model that tested what the [comparison of a new replica](../decisions/copy-comparison.md#not-covered) leaves out.

**How it shows.** In the simulator, a hold kept a reshard's copy, and the recipient's leader lost one staged row without a checksum error. A follower was rebuilt from it, and passed its comparison. The reshard then committed.
The next scrub found two replicas against one, and rebuilt the right one. The row read as "not found". The scrub had saved it in `saved-rows/` first, and `scrub status` named the files.

**Cause.** The comparison reads only owned rows, but clears the new replica's mark of origin for all rows. Its agreement with its source then counts as evidence, as in [known-1](known-1.md). A shard's metadata is not compared either.

**Not fixed.** No fix was attempted. The comparison could cover the staged rows, or the mark could stay until the copies of that time have ended and been compared. Either changes how entries are applied, and needs the model and a cluster version.

**Test.** `UncomparedRowsTest.stagedRowThatTheSourceOfARebuildLacksSurvivesTheScrub`, as an expected failure.
