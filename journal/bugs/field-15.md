# field-15: After many deletes, the next backup is full without a notice

**Open.** Its test is expected to fail.

**Found by** a model testing the manual's promises. Half of 100,000 rows with keys of 308 bytes were deleted. The next backup was full, and printed no "taking a full backup, because". Its rows were right. The manual does not list this case.

**Cause.** `DeleteRecords` drops a shard's records beyond a sixteenth of its bytes, or 4 MiB. The shard then uploads all rows, and no driver reports that.

**Proposed fix.** Print a notice that names the shards, and list the case in the manual.

**Test.** `BackupCommandOutcomeTest.backupAfterManyDeletesIsIncrementalOrSaysWhyNot`.
