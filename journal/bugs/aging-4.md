# aging-4: After 512 backups to one repository, the next one to another is full

**Found by** a model testing an aging cluster. One of 2,000 rows had changed, but the backup uploaded all, without a notice. At `--every 5m`, 512 backups take 43 hours. With 35 in between it was incremental.

**Cause.** Every backup raises the cluster's row version. `DeleteRecords` drops versions that are over 512 old, even without any record, although `BackupBases` means to keep a base for 8 days.

**Fix, in part.** From cluster version 9 only the versions that have records count toward the 512. An upload reads the last 512 versions and those older ones that have records, so its pages stay bounded. [field-15](field-15.md) added the notice.

**Still open.** A shard with a delete between every two backups loses the base after 512 of them, as before. Merging the versions that no base separates would rewrite up to a sixteenth of the shard within one log entry,
because a record's key begins with its version. A higher limit makes every delete and every move slower, which visit all versions. Neither was tried.

**Tests.** `OldBackupBaseTest.baseInUseOutlastsManyBackupsWithoutADelete`. `baseInUseOutlastsManyBackupsWithDeletes` is expected to fail.

**Cost.** A deleted key can stay for the 8 days of a base, however many backups follow.
