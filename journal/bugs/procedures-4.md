# procedures-4: A restore that was repeated after exit code 75 selected a newer backup, and exited 3

- **Found by** a model testing the operator's tools, whose source cluster took a backup between the two runs.
- **How it showed.** "The restore of another backup is unfinished", with the cluster still fenced.
- **Cause.** The command selected the newest backup before it read the cluster's restore record.
- **Fix.** Without `--backup` and `--as-of`, it takes the backup of the cluster's latest restore, and says so, if that restore is unfinished, is replayed by its `--id`, or has finished but still has its pin and its rows.
- **Rejected.** Taking it after every finished restore: a nightly drill that forgot to empty its cluster would exit 0 with an old backup. The pin shows that no command has reported the end.
- **Tests.** `RepeatedRestoreTest.repetitionKeepsItsBackupUntilACommandHasReportedTheEnd`.
- **Cost.** One more status query, and two listings in a cluster that has a restore record.
- **What remains.** A restore with `--unpinned` and without `--id` that finishes after its command has ended cannot be told from an old one.
