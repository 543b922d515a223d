# field-15: After many deletes, the next backup is full without a notice

**Found by** a model testing the manual's promises. Half of 100,000 rows with keys of 308 bytes were deleted. The next backup was full, and printed no "taking a full backup, because". Its rows were right. The manual does not list this case.

**Cause.** `DeleteRecords` drops a shard's records beyond a sixteenth of its bytes, or 4 MiB. The shard then uploads all rows, and no driver reports that.

**Fix.** The step that assembles a backup names the shards that uploaded all rows although the backup had a base, and the manual lists the cases. The budget stays: it bounds the space that records take.
The notice comes after the uploads, because only a shard knows which records it has.

**Test.** `BackupCommandOutcomeTest.backupAfterManyDeletesIsIncrementalOrSaysWhyNot`.
