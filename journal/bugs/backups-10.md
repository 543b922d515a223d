# backups-10: A failed backup exits 75 at every repetition with its id

**Found by** a model testing backups. The store refused uploads for longer than `--timeout`, and then worked again. Each `backup --id tonight` exited 75 at once with the old error, although that code asks for just this repetition. A new id succeeded.

**Cause.** The drivers end a job with a `retryable` outcome, and `SubmittedJob.requireResult` passes that on, also on a replay. `verify`, `backup merge` and `backup prune` share that code.

**Fix.** A repetition that finds its job already failed exits 3, and asks for a new id. The call that sees the job fail still exits 75, so a script that then retries without `--id` keeps working. Restores and imports are excluded, because each of their attempts is a new job.

**Test.** `BackupCommandOutcomeTest.repetitionOfAFailedBackupHasADefiniteOutcome`. `PruneFallbackTest.pruneWhoseJobHasFailedDeletesNothing` required the old 75 of such a repetition, and now requires 3.
