# backups-11: An interrupted restore prints an id with which its repetition exits 3

**Open.** Its test is expected to fail.

**Found by** a model testing backups. The coordinators did not answer for `--timeout`, and the restore exited 75 with "repeat this command with --id restore-…". That repetition exited 3, while the job committed. Without `--id` it exited 0.

**Cause.** `JobWatcher` prints the job's id, which `LoadJobs` generates. The command's `--id` names the finish command, which then conflicts with the job.

**Proposed fix.** Let the caller of `JobWatcher` supply the advice: the restore's own id, and none for an import.

**Test.** `BackupCommandOutcomeTest.interruptedRestoreCanBeRepeatedWithTheIdThatItPrints`.
