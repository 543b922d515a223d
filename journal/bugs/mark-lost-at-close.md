# Closing the store could discard a version's mark

A [mark](../decisions/incremental-reads.md) is saved on the checkpoint thread, and closing the store discards that thread's queue. The next incremental backup was right, but read all table files since an earlier mark.
`SkippedTablesTest.scanVisitsOnlyLaterFilesAlsoAfterARestart` failed for that reason in 1 of 40 runs on a busy machine, with an empty `state/marks`.

Now the store saves the changed marks when it closes. A crash can still lose the newest one, at the same cost.

Test: `SkippedTablesTest.closeSavesAMarkWhoseSaveHasNotRun`.
