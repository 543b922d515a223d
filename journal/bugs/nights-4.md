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

- **The second fix.** Two cases stayed open: a restore that could not pin only warned, and clones shared one pin, which the first to finish deleted.
  A restore now draws a random id, which the coordinator's `RestoreRecord` keeps for resumed runs. The pin's name has it and the history id, and a cluster deletes only the pin of its own record.
  A restore that cannot pin exits 3 before its fence. The row "Fail without a pin" above was wrong: such a restore must be possible, which `--unpinned` gives, but need not be the default.
  A new id for each run was rejected: the run would have to delete its predecessor's pin, which may be the original's.
- **What remains.** With `--unpinned`, a reader without write access has no channel to a prune. A run that dies between its pin and its fence leaves a pin, which `prune` reports until `--delete`.
  Disks that are copied during a restore, and started without `restore --volumes`, still share its pin.
- **Cost.** One small write for each run of a restore, and two more directories in each listing of a prune.
- **Tests.** `BackupAfterRollbackTest.pruneKeepsTheBackupOfALostClusterAndThatOfAnUnfinishedRestore`, and three in `CatalogTest`, of which one writes the pin before each store call of a prune in turn.
  The refused pin is in the first of those tests, and the clone in `restoreIntoACloneKeepsThePinOfTheOriginal`.
