# prune-1: `prune` deleted a concurrent backup that had a shard's lost rows

- **Found by** a model reading the fix of [vault-1](vault-1.md). Another reproduced it on real nodes, with the second backup driven through its Java class.
- **How it showed.** Backup B chose its base before backup A was visible. A shard was rolled back between A's cut and B's. B joined A's history, so `prune --keep 1` no longer protected A.
- **Cause.** `Predecessor` proved B's descent only from its base. For A it trusted the coordinator's record of A's beginning, which does not roll back with a shard.
- **Fix.** A backup begins a history if another one has been cut whose id lies between its base's and its own. Higher ids do not count, because those backups make the same decision.
- **Rejected.** Asking the shards about A's cut: B learns of A only after its own cut, which carries that question.
- **Cost.** Two backups that start almost at once can begin a history without any rollback, and `prune` then keeps up to N more backups until `--delete`. A backup that finds the other with its cuts completes it first, and begins none. Nor does one that has [discarded](ingest-1.md) the other.
- **Test.** `BackupAfterRollbackTest.pruneKeepsAConcurrentBackupThatWasCutBeforeARollbackOfTheServer`.
