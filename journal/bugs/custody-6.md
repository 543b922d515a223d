# custody-6: `backup prune` exited 3, and then deleted backups

- **Found by** a model testing the operator's tools.
- **How it showed.** The coordinators lost their disks while a server executed a committed prune. After `recover --coordinators` the waiting command exited 3, which promises no further effect, and two backups went afterwards. `backup` and `backup merge` did the same.
- **Cause.** `JobWatcher` passed on the `not_found` of its poll as the command's outcome.
- **Fix.** For `backup`, `verify`, `backup merge` and `backup prune`, every failed poll is retryable, so the command exits 75. A repetition begins the job anew if the coordinators have lost it. They forget no job otherwise, so it cannot exit 75 forever for that reason. `LoadJobs` and `ChangeCommand` already did this for the other commands that wait.
- **Test.** `LostJobTest`.
- **Cost.** A caller whose token is revoked during the wait gets 75 first, and 3 only from the repetition.
