# backup-6: restored volumes never moved or repaired again

**Found by** a model testing backups. The coordinators' leader changed once between their snapshots and the servers'. The restored cluster reported a rollback, and rejected every job.

**Cause.** Each shard's fence had a term and an action count that the coordinators had lost, although no ownership differed.

**Fix and cost.** See [the rollback guard](../decisions/rollback-guard.md).

**Tests.** `RollbackDetectorTest.lostElectionsAndCommandsUnderAHoldDoNotStopMoves` and `lostTopologyVersionsArePassed`, `VolumeRestoreTest`, and the race `lost-term-is-rollback`.
