# field-16: A daily schedule took no new backup for 18 hours after it had found damage

- **Found by** a model that corrupted the only full backup of a daily schedule.
- **Cause.** `needs_full_backup` changed the kind of the next backup, but not its time.
- **Fix.** That backup is due at once, also after a manual verification or merge of the newest backup, or a prune, has found the damage. Until then `status` has no newest cut, and the damaged backup is not the last one.
  No prune runs meanwhile, so only two replacements in a row are immediate. A job that began before the last full backup no longer causes another.
- **Tests.** `RecoveryPointTest.dailyScheduleReplacesADamagedBackupAtOnceButOnlyTwice`, `ScheduleDamageTest`.
  `RepositoryJobTest.damageInAFullBackupMakesExactlyTheNextScheduledBackupFull` relied on the delay to see the problem in `status`, and now holds the full backup back itself.
- **Cost.** A corrupt read on a machine with bad memory causes a full backup.
