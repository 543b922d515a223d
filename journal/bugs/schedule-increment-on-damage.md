# A schedule built an increment on a backup that it knew to be damaged

After a verification found damage, the next scheduled backup was full only if the last one had been incremental. That condition was meant to stop a series of full backups while the failed verification was the latest.
But if the damaged backup was itself full, the schedule published an increment on it, which could not be restored either. And a verification that was still running hid the failure of the one before.

Now the replicated state has `needs_full_backup`. A scheduled verification that finds damage sets it, and the publication of a scheduled full backup clears it.
A verification of the old chain that ends after that publication costs one more full backup.

Test: `RepositoryJobTest.damageInAFullBackupMakesExactlyTheNextScheduledBackupFull`. Before the fix, no backup after the damaged one was full.
