# field-9: After a corrected clock error, `--as-of` selected a backup that was hours too old

- **Found by** a model that followed the manual's undo, after a coordinator had once started 8 hours ahead.
- **How it showed.** `export --as-of` skipped the right backup, and the undo deleted 100 right rows.
- **Cause.** A backup's id and manifest had the cluster time, which never goes back.
- **Fix.** Both have the time of the majority's clocks; the manifest from cluster version 9 on, because 0.7.0 schedules by it. The schedule and the metrics keep the cluster time, from the job's state.
  For backups that are already misdated, `--as-of` exits 3 if the first one that it skips is dated in the future or after a later backup, or if an earlier one is dated after the given time.
- **Rejected.** A second field in the manifest: 0.7.0 copies a base's unknown fields to its increment, so after a rollback an increment would have had its base's time.
- **Tests.** `RecoveryPointTest.backupAfterACorrectedClockErrorHasTheTimeOfTheClocks`, `IntactBackupTest.selectionByTimeRefusesToSkipAMisdatedBackup`.
- **What remains.** A wrong date that is in the past and in order with all others cannot be recognized.
