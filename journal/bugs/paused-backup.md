# paused-backup: a paused backup was pruned as the oldest

**Found by** a model that read the code. Another then showed it on real processes.

**How it showed.** The first `PUT` of a backup's pending record was delayed while two others finished. It then cut the newest rows and exited 0, and `prune
--keep 1` deleted it.

**Cause.** Ids order the backups, but an id is chosen before the cut.

**Fix.** After its cut, and before it records that for others to resume, a backup exits 75 if any has a higher id. One that appears later also cuts later. The
other half of the suspicion, a late manifest that names pruned files, is covered by `Catalog.publishBackup`: without its pending record it checks the files
again, and withdraws the manifest. A kill between those steps, or a prune that deletes the files just after that check, can leave the manifest. It is then older
than every kept backup, `verify` and `restore` refuse it, and the next prune with the same `--keep` deletes it.

**Tests.** `RepositoryBackupTest.backupThatCutsAfterOneWithAHigherIdIsDiscarded` and `CatalogTest.manifestOfADiscardedBackupIsWithdrawn`.

**Rejected.** Ordering by the time of the cut, which depends on clocks; and a retry under a new id, with which two commands can keep overtaking each other.

**Cost.** Two listings for each backup.
