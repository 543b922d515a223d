# `recover --coordinators` finds nothing to recover just before the rollback is noticed

**Found by** seed 52,000,365 of `CoordinatorLossRun`, at c7c3d07e with the fix of [the lost ranges](ranges-after-repair.md).

**How it showed.** The coordinators started on old disks that lacked a replica change. A request 240 ms later got the result of an earlier recovery, and without one would have been told that there is nothing to recover.
120 ms after that they logged the rollback, and acknowledged no stop until the command was repeated. No row was at risk.

**Cause.** The command waited until every shard had accepted the leader. But a lost replica change is in no shard's fence, and only a server's heartbeat shows it.

**Fix.** The reply also waits for a heartbeat of each live node in this leadership, for the nodes that a starting coordinator has not heard yet, and for a proposed rollback to be applied.
A server that is down can still show a rollback later.

**Test.** `CoordinatorRecoveryTest.requestBeforeTheFirstHeartbeatsStillRecovers`. The seed passes with the fix.
