# tools-5: `restore --id` ignored the id

- **Found by** a model testing the operator's tools. A retry with the same id loaded the backup again, and undid 100 acknowledged deletes.
- **Cause.** `Restore` generated its own ids.
- **Fix.** The finish command carries the caller's id and the backup's digest. A run that finds the id recorded only sends the finish again, which is a replay or an `id_conflict`.
  "Already restored" records the id too. The finish of an overtaken run is `invalid` and not `rejected`: a recorded refusal would keep its successor with the same id from ever finishing.
- **Not covered.** A failed restore leaves the id free, so its retry is a new attempt. A replay still opens the backup, to learn its digest.
- **Tests.** `RestoreSafetyTest.retryWithTheSameIdWritesNothing`, `RestoreActionsTest.finishOfAnOvertakenRunLeavesTheSharedIdToItsSuccessor`.
