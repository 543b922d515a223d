# jobs-5: A schedule pruned the last intact backup after its merge had found damage

- **Found by** a model testing jobs, which corrupted one byte of a verified layer.
- **How it showed.** The merge failed, `verify --new` skipped the layer and succeeded, and the prune deleted the only backup without that layer. The prune could also begin before the merge failed.
- **Cause.** Only a full `verify` withdrew verification records, a prune trusted records of up to 30 days, and the schedule did not test `needs_full_backup` before a prune.
- **Fix.** The blob reader records a corrupt file, so every merge, export, restore and verification does. A prune trusts no record from before the newest backup began. A scheduled prune neither begins nor commits while a full backup is needed.
- **Wrong guess.** The report's fix, the flag and the withdrawal, leaves the case in which the prune is faster than the merge. Only reading again closes it.
- **Tests.** `IntactBackupTest.anyReaderThatFindsDamageWithdrawsTheVerification` and `pruneTrustsNoVerificationFromBeforeTheNewestBackup`; `ScheduleDamageTest`.
- **Cost.** See [the decision](../decisions/intact-backups.md#cost).
