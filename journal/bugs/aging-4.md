# aging-4: After 512 backups to one repository, the next one to another is full

**Open.** Its test is expected to fail.

**Found by** a model testing an aging cluster. One of 2,000 rows had changed, but the backup uploaded all, without a notice. At `--every 5m`, 512 backups take 43 hours. With 35 in between it was incremental.

**Cause.** Every backup raises the cluster's row version. `DeleteRecords` drops versions that are over 512 old, even without any record, although `BackupBases` means to keep a base for 8 days.

**Proposed fix.** Merge the delete records of versions that no base separates, and count only versions that have records. [field-15](field-15.md) is the missing notice.

**Test.** `OldBackupBaseTest`.
