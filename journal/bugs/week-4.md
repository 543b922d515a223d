# week-4: After its repair, a server with a hung disk counts as healthy

**Open.** Its test is expected to fail.

**Found by** a model testing a week of operation. For about a minute `status` named the hung disk. Once the replicas were rebuilt elsewhere, it said "Nodes: all up", `health --strict` exited 0, and no alert fired. The only hint was the server's 0 replicas in `node list`.

**Cause.** `StatusQueries` sets `alive` from `isReachable`, whereas the repair uses `isWorking`. A hung disk is reported only for each replica, and none is left.

**Proposed fix.** Report each server that the placement counts as lost, with its reason, in `status`, `node list`, `health --strict` and a metric.

**Test.** `NodeConditionChecksTest.serverWithAHungDiskFailsTheStrictHealthCheckAfterItsRepair`.
