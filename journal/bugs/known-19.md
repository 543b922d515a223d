# known-19: A smaller merge displaced the result of `merge --all`

- **Found by** a model reading the records of 0.7.0.
- **Cause.** Two merges of one backup wrote the same record, and the last one stayed.
- **Fix.** A merge leaves a readable record of more layers in place. A delayed write can still displace it, which loses only work, because every version is valid.
- **Test.** `IntactBackupTest.smallerMergeDoesNotDisplaceALargerOne`.
- **The other half** of this entry, a server that sees a later copy of a schedule's repository, was already fixed: each scheduled job has its own marker. `RepositoryJobTest.scheduleGoesOnWithoutAServerThatSeesALaterCopy` shows that.
