# console-4: a backup that outlived its cluster added an empty one

- **Found by** a model testing the operator's tools of 0.6.1. The cluster was lost during an upload, and created again. The backup took a new cut, and `restore` then selected its 0 rows and exited 0.
- **Cause.** The refusal of an empty successor was checked once, before the first cut.
- **Fix.** It is checked after each cut too. A check before each cut, as the report proposed, would miss a recreation while the cut is retried.
- **Cost.** One listing and one query for each backup.
- **Test.** `BackupAfterRollbackTest.backupThatOutlivesItsClusterAddsNoEmptyOne`.
