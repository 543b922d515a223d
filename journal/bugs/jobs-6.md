# jobs-6: A prune during a verification counted as damage

- **Found by** a model testing jobs. It became urgent once damage [caused a full backup at once](field-16.md).
- **Cause.** The verification reported the deleted files as missing.
- **Fix.** A prune deletes the manifest first. So a verification that finds damage looks for the manifest again, and without one fails as retryable.
- **Test.** `IntactBackupTest.verificationOfAPrunedBackupReportsNoDamage`.
