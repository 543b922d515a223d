# ingest-1: a backup began a history because of one that it had discarded

- **Found by** a model testing the fix of [prune-1](prune-1.md), which caused it.
- **How it showed.** Backup B found A's pending record without cuts, and discarded it. A then wrote its record again, and later exited 75. B began a history, so `prune --keep 2` kept 4 backups and warned of a rollback. No row was lost.
- **Cause.** `Predecessor` counted every pending record with cuts as a backup that may still be published.
- **Fix.** A pending backup does not count if this process has discarded it, and the coordinator confirms that decision after the new cut. A published backup always counts.
- **Rejected.** Skipping the discarded ids without asking again. A restore of volumes between the discard and the cut loses the decision, so A could be published with rows that B lacks, and be pruned.
- **Cost.** One more command, only in this race.
- **Test.** `BackupAfterRollbackTest.discardedBackupThatWritesItsRecordAgainBeginsNoHistory`.
