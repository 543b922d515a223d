# leads-6: the nightly script with `--quick` pruned the last intact backup

**Found by** a model testing backups, on real processes.

**How it showed.** One bit flipped in the second backup. Two more nights exited 0, and left only backups that built on that file.

**Cause.** Neither the choice of a base, `verify --quick` nor the prune read a data file.

**Fix.** Before it deletes anything, a prune reads the layers of a kept backup that the deleted ones do not all share. If no kept backup passes, it exits 3 and
asks for `--full`.

**Tests.** `CatalogTest.pruneKeepsTheLastIntactBackupUntilAnotherIsIntact` and `pruneKeepsTheChainBeforeACorruptFullBackup`.

**Rejected.** A mark from the last whole `verify`: a user of `--quick` never has one, and a file can be damaged after it.

**Cost.** A prune reads one incremental backup each night, and a full one when that becomes the oldest. Damage in a layer that all backups share still needs a
whole `verify` to be found.
