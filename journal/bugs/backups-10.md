# backups-10: A failed backup exits 75 at every repetition with its id

**Open.** Its test is expected to fail.

**Found by** a model testing backups. The store refused uploads for longer than `--timeout`, and then worked again. Each `backup --id tonight` exited 75 at once with the old error, although that code asks for just this repetition. A new id succeeded.

**Cause.** The drivers end a job with a `retryable` outcome, and `SubmittedJob.requireResult` passes that on, also on a replay. `verify`, `backup merge` and `backup prune` share that code.

**Proposed fix.** Exit 3 for a job that has failed before its commit, at least on a replay, and say that a new id is needed, as the HTTP routes do.

**Test.** `BackupCommandOutcomeTest.repetitionOfAFailedBackupHasADefiniteOutcome`.
