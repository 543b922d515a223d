# nights-4: `prune` deleted the backup of an unfinished restore

- **Found by** a model testing nightly backups, by reading. Another reproduced it on real processes.
- **How it showed.** The source's `prune --keep 1` ran while another cluster had an interrupted restore of an older backup. That restore exited 3, and could only be abandoned.
- **Cause.** Only the target's coordinators knew of the restore, and `prune` reads only the repository.
- **Fix.** Before its fence, a restore writes `restores/ID.CREATION_ID.CLUSTER_ID`, and then checks that the manifest exists. A prune deletes manifests, then lists the pins again, and only then deletes data.
  So either the restore is refused before it begins, or the data stays. In that race the manifest itself can go, so the pin holds a copy, from which the restore resumes.
  The restore deletes the pin once the cluster reports that it is not unfinished. `prune` reports each pin that keeps a backup, and `--delete` overrides it.
- **A consequence.** A restore as root would have created a directory that the nightly script's user cannot list. New files in a directory repository now get its owner and group.

| Rejected | Why |
|---|---|
| A pin that expires | An interrupted restore has no process to renew it, and may be resumed days later. |
| Fail without a pin | A restore from a read-only or full repository must work. It warns instead. |
| The prune writes a pinned manifest back | A kill in between would lose it. |

- **What remains.** A restore without write access has no channel to a prune that has it. Two clusters that were cloned from volumes, or that 0.5.0 created with one id, share a pin, which the first to finish deletes.
- **Cost.** One small write for each run of a restore, and two more directories in each listing of a prune.
- **Tests.** `BackupAfterRollbackTest.pruneKeepsTheBackupOfALostClusterAndThatOfAnUnfinishedRestore`, and three in `CatalogTest`, of which one writes the pin before each store call of a prune in turn.
- **Expected to fail.** The prune after a refused pin, in that test of `BackupAfterRollbackTest`. For the shared pin, `restoreIntoACloneKeepsThePinOfTheOriginal`.
