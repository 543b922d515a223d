# Entry 10: the rollback guard had holes

**Found by** a model auditing the manual, which admitted them. Two goals of `rollback.pml` showed that a second election before a shard's first report, or a term that repeated the fence's exactly, let a shard accept a list without decisions that it had acted on.

**Cause.** Action counts and terms repeat after a loss.

**Fix and cost.** See [the rollback guard](rollback-guard.md). `RollbackIsFenced` now holds without exceptions.

**What remains.** If the coordinators lose a stop that no shard saw, every remaining disk is as it would be without that stop, so nothing can detect it. It takes `recover --trust-disks` on an old disk, or old disks on several coordinators.
Only a stop that waits for a shard could leave a witness, and a stop must not depend on shards that no committed move involves.

**Tests.** `RollbackDetectorTest.electionsAndDecisionsBeforeTheFirstReportDoNotHideARollback` and `lostStopThatShardsHaveSeenIsARollback`, and the races `decisions-are-counted` and `repeated-term-passes`.
