# backups-1: A late PUT published an empty backup, and a prune deleted the intact ones

- **Found by** a model testing backups, with an S3 mock that applied a timed-out PUT after its repetition.
- **How it showed.** `backup`, `verify --new` and `backup prune --keep 1` exited 0, and the remaining backup had none of 2,100 rows.
- **Cause.** `pending/ID` was written three times. The late first version had no cuts, and the publication made a manifest of zero parts from it. Nothing checked that a layer covers the chunks.
- **Fix.** The later versions are `data/ID/cut` and `data/ID/assembled`, created only if absent. A record without cuts is never published. Whoever writes or reads a layer checks that it has each chunk once.
  An empty backup of 0.7.0 fails `verify`, blocks a prune while it is the newest, and is followed by a full backup. See [the decision](../decisions/intact-backups.md).
- **Tests.** `IntactBackupTest.writesThatAreAppliedLateChangeNoBackup`, `recordWithoutCutsIsNeverPublished` and `emptyBackupOfAnEarlierReleaseIsNotIntact`; the model's race `pending-is-replaced`.
  `RepositoryFaultTest` had a late write already, but repeated it only after the publication, and its backups skip `BackupSteps`.
- **Cost.** Two more files for each backup. `cut` is about as large as the layer.
- **What remains.** Below cluster version 9, a server of 0.7.0 that runs the publication still has the bug.

The finder's script waited for the record to be rewritten, which no longer happens. A copy that applies the late PUT at the new `assembled` object passes; another model compared the two.
