# Entry 10: the rollback guard had holes

**Found by** a model auditing the manual, which admitted them. Two goals of `rollback.pml` showed that a second election before a shard's first report, or a term that repeated the fence's exactly, let a shard accept a list without decisions that it had acted on.

**Cause.** Action counts and terms repeat after a loss.

**Fix and cost.** See [the rollback guard](../decisions/rollback-guard.md). `RollbackIsFenced` now holds without exceptions.

**What remains.** If the coordinators lose a stop that no shard saw, every remaining disk is as it would be without that stop, so nothing can detect it. It takes `recover --trust-disks` on an old disk, or old disks on several coordinators.

**No fix keeps promise 8.** Take a stop with no committed move in flight, while no server is reachable. Promise 8 requires its OK, since only the coordinators are involved, so the stop is on their disks alone.
Now put back their disks from just before it. Every disk and every message is as in a run in which the stop was never sent, and there promise 8 requires the moves to go on. So they go on in both.
A witness among the servers would make each stop wait for servers, and would only raise the number of disks whose rollback hides it. One old disk cannot cause this, so promise 9 holds.
`start --stop-id` detects it afterwards, because the stop is unknown. The impossibility is by reasoning.

**Tests.** `RollbackDetectorTest.electionsAndDecisionsBeforeTheFirstReportDoNotHideARollback` and `lostStopThatShardsHaveSeenIsARollback`, and the races `decisions-are-counted` and `repeated-term-passes`.

**Expected to fail.** `RollbackDetectorTest.lostStopThatNoShardHasSeenIsARollback`.
