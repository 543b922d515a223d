# backups-6: A refused restore exited 2 with "'' is not a backup id", and left its pin

**Fixed.**

**Found by** a model testing backups. A restore into a new cluster with too small disks printed that error. Its true reason was only in the audit log.

**Cause.** `RestorePins` built a `RestorePin` from the cluster's last restore, whose backup id was empty. The constructor's exception replaced the refusal before the pin was deleted.

**Fix.** The fix of [operator-4](operator-4.md) and [operator-6](operator-6.md) compares the fields without constructing a pin.

**Test.** `BackupCommandOutcomeTest.refusedFirstRestoreNamesItsCauseBesideAPin`. A first version passed without the fix, because its repository had no pin.
