# custody-4: a backup that was known to be corrupt stayed the recovery point

**Found by** a model testing the operator's tools.

**How it showed.** `verify --backup` of a full backup found a corrupt file, which the newest backup shared. `backup_age_seconds` still counted the newest. A prune deleted the full backup and exited 0, although none could be restored.

**Cause.** The coordinators withdrew the last backup only if the failed job had read that very id. A prune compared each expired backup with its successor only in the layers that they do not share, and checked the newest only for missing files.

By reading, this could not delete the last restorable backup. Damage in a shared layer has ruined the expired backup too, and every layer that is not shared is read before a deletion.

**Fix.** A prune refuses if the newest backup has a recorded corrupt file. A failed verification of an older backup checks the damaged layer in the newest. Both name the newest backup in their failure, as does a prune that misses one of its files.
From cluster version 9, such a failure withdraws that backup as the recovery point, and makes the schedule take a full one. The failure names the id, because the job may concern another repository than the last backup.

**Tests.** `IntactBackupTest.damageOfAnOlderBackupConcernsTheNewestOnlyIfThatSharesTheFile` and `pruneThatWouldDeleteTheLastIntactBackupNamesTheNewest`, and `ScheduleDamageTest.failureThatNamesTheLastBackupWithdrawsItFromVersion9`.

**Cost.** A prune frees nothing until a new backup replaces the damaged newest one, as was already so for a missing file. A failed verification lists the parts of one layer on one server.

**What remains.** Damage that `export`, `restore` or a local command records reaches the coordinators only with their next job on that repository. A failure names only the newest backup, so if that is unconfirmed, an earlier recovery point with the same damage stays.
