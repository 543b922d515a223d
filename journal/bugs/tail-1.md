# tail-1: a damaged pin in an earlier history stops every prune

**Found by** a model testing the fix of [last-1](last-1.md), which had caused it. No row was lost.

**Cause.** That fix took the kept backups of earlier histories out of the list that `listNeeds` gets. Their pins then looked like pins of deleted backups, whose files are read.

**Fix.** Those pins are left out too, because their backups' needs are counted already. It costs nothing.

**Test.** `CatalogTest.damagedPinOfAKeptBackupOfAnEarlierHistoryBlocksNoPrune`.

**Checked again.** Another model ran 89 prunes of a repository with three histories and up to four pins, with random damage to manifests and pins, `--delete`, a rival prune or a killed one before it.
All exited 0 and kept every needed file. That build also had the fix for [other pinned backups](../decisions/suspicions-backup.md).
