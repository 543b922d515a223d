# audit-10: the rollback guard had holes

**Found by** a model auditing the manual, which admitted them. Two goals of `rollback.pml` showed that a second election before a shard's first report, or a term that repeated the fence's exactly, let a shard accept a list without decisions that it had acted on.

**Cause.** Action counts and terms repeat after a loss.

**Fix and cost.** See [the rollback guard](../decisions/rollback-guard.md). `RollbackIsFenced` now holds without exceptions.

**What remained until 0.7.0.** If the coordinators lost a stop that no shard had seen, every remaining disk was as it would be without that stop. I argued that no fix keeps promise 8, which
required an OK while no server was reachable. That was a choice and no law: a stop may be refused, and no snapshot could be taken then. [Witness shards](../decisions/witness-shards.md) close it.

**Tests.** `RollbackDetectorTest.electionsAndDecisionsBeforeTheFirstReportDoNotHideARollback` and `acknowledgedStopThatIsLostAtOnceIsARollback`, `WitnessShardsTest`, and the races `decisions-are-counted` and `repeated-term-passes`.
