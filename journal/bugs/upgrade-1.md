# upgrade-1: the rollback guard missed the loss of entries that 0.5.0 wrote

- **Found by** a model testing upgrades.
- **How it showed.** The coordinators started 0.6.0 on volumes from before a reshard of 0.5.0. Nothing was reported. The next reshard reused the copy id, and its abort deleted 1,973 of 8,000 rows. 0.5.0 detects the same disks.
- **Cause.** The [new guard](../decisions/rollback-guard.md) ignored the action counts of old fences, and every log includes "no decision".
- **Fix.** All old entries are one leadership, with id 0, whose index is 0.5.0's action count. The coordinator takes that count from its checkpoint and adds the old actions that it replays, so all replicas agree.
  The fence, the reports and the rollback entry then work unchanged. A shard also replays an old directive by 0.5.0's rule again; it had accepted some that its peers had refused.
  An old topology has no count, so every later one keeps the version of the last old one, and a hash of its placement. A server with another hash, of a version that is not older, refuses the topology, and its heartbeat is a rollback.
- **Wrong guess.** The first fix compared hashes only while the server's version was above the coordinators'. They could reach it before that server's first heartbeat.
- **Rejected.** Comparing map versions and copy ids misses a lost stop or restore, and needs a record of their values at the upgrade.
- **Cost.** Volumes of 0.5.0 keep that release's [false rollback](backup-6.md) after an election between their snapshots. About ten bytes in each heartbeat.
- **Tests.** `ShardRulesTest.fenceOfDataDirectory5AcceptsOnlyALaterTermThatIncludesItsActions`, `MarkRollbackTest.actionsOfDataDirectory5AreCountedFromItsCheckpointAndItsLog`, `MarkRollbackTest.topologyOfDataDirectory5IsLostOnlyIfItIsNotOlderAndItsPlacementDiffers`, `RollbackDetectorTest.lostPlacementOfDataDirectory5IsARollback`.
