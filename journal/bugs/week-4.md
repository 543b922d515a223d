# week-4: After its repair, a server with a hung disk counts as healthy

**Found by** a model testing a week of operation. For about a minute `status` named the hung disk. Once the replicas were rebuilt elsewhere, it said "Nodes: all up", `health --strict` exited 0, and no alert fired. The only hint was the server's 0 replicas in `node list`.

**Cause.** `StatusQueries` sets `alive` from `isReachable`, whereas the repair uses `isWorking`. A hung disk is reported only for each replica, and none is left.

**Fix.** `ServerStates.isDown` serves `status`, `node list`, `health --strict`, the page and `shardfence_node_alive`. It includes a node that has been stalled for the repair timeout, so `ShardfenceNodeDown` fires, and a warning names the possible causes. A shorter stall still shows only in its replicas.

**Test.** `NodeConditionChecksTest.serverWithAHungDiskFailsTheStrictHealthCheckAfterItsRepair`.
