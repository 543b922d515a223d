# exits-2: the repetition of a committed restore exited 3 (fixed in 0.8.0)

**Found by** a model [checking the release of pins](../decisions/check-0.8-slow-jobs.md), and the second case by a model reading the code for [the test of all commands](../decisions/repeated-commands.md).

**How it showed.** The command of a restore had ended without an outcome, and its job went on. The repetition with the same `--id` exited 3 in two cases:

1. The job had committed, and a prune had deleted the unpinned backup.
2. The job committed between the repetition's lookup of its id and its begin.

**Cause.** The command read a manifest before it looked at the id, and so failed, or chose the newest backup and met `id_conflict`. In the second case it reported the refusal of its own begin.

**Fix.** If the cluster's latest restore has finished and its backup is gone from the same repository, the command says so, and replays the id for that backup. `--backup` and `--as-of` must fit it. After a refused begin, the command looks up the id again.

**What is left.** Without the id, nothing can show that the rows are still those of the deleted backup. That command exits 3, after a notice of the commit. The replay's JSON has only the repository and the id of the backup.

**Cost.** One more query of the status for each restore from a repository.

**Tests.** `RepeatedRestoreTest.repetitionWithTheIdReportsTheCommitAfterThePruneOfItsBackup` and `repetitionSucceedsIfTheEarlierRunCommitsAfterTheLookupOfTheId`. Both failed without the fix.
