# backups-11: An interrupted restore prints an id with which its repetition exits 3

**Found by** a model testing backups. The coordinators did not answer for `--timeout`, and the restore exited 75 with "repeat this command with --id restore-…". That repetition exited 3, while the job committed. Without `--id` it exited 0.

**Cause.** `JobWatcher` prints the job's id, which `LoadJobs` generates. The command's `--id` names the finish command, which then conflicts with the job.

**Fix.** `JobWatcher.awaitLoadResult` takes the id to print: the restore's own, and none for an import.

**Test.** `BackupCommandOutcomeTest.interruptedRestoreCanBeRepeatedWithTheIdThatItPrints`.
