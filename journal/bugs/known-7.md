# known-7: A prune trusted old verifications of the older backups that it kept

- **Found by** a model reading the records of 0.7.0.
- **Cause.** Any verified backup to keep justified every deletion. So the intact predecessor of a corrupt daily backup was deleted.
- **Fix.** Each deletion depends on the next backup to keep, which is read again. If that is not intact, the expired backup stays as its substitute.
- **Test.** `IntactBackupTest.damagedBackupToKeepHasASubstituteAndIsReadOnlyOnce`.
- **Wrong guess.** My first version read a layer with known damage again in every prune, which is a full backup's size for up to 35 days. The record of the damage now ends the check.
- **What remains.** Damage that follows the last deletion beside a backup is found only by `verify --backup ID`, or when that backup is needed as a successor again.
