# longrun-3: after a split, a prune deleted the intact predecessor of a damaged backup

**Found by** a model reading the fix of [known-7](known-7.md).

**How it showed.** The first increment after a split writes a refined copy of each layer file into that layer's directory. With that copy lost, `prune` deleted the intact earlier backup and kept the unusable increment, with exit 0. The newest backup was not at risk.

**Cause.** `PruneSelection` compared layers by their directories, so the copy counted as shared, and nobody read it.

**Fix.** The files of such a copy are checked. Its rows are not read, because those are shared.

**Rejected.** Comparing layers by their files would read a whole full backup after each split.

**Test.** `IntactBackupTest.backupBeforeASplitStaysOnlyIfTheCopyOfItsLayerIsLost`, which fails without the fix.

**Cost.** One check of the files after a split. Damage in the shared rows then keeps one more backup, which is damaged too.
