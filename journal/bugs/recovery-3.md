# recovery-3: `recover --coordinators` and `recover --lost-nodes` wait for each other

**Open.**

**Found by** a model testing recoveries.

**How it shows.** All coordinators and two servers of a shard are lost, and the coordinators start on empty disks. `status` advises `recover --coordinators`, which exits 75: "waiting for a leader of the shards". From then on `--lost-nodes` exits 75 too: "the coordinators have not logged the lost nodes". No row is readable.

**Cause.** The first attempt founds a Raft group before its survey (`CoordinatorRecovery`), and that group's leader appends entries. `SurveyResult` takes those for a cluster state, so `RecoveryRun` waits to log the lost nodes before it sends any order.

**Proposed fix,** not tried. Report in `SurvivingReplica` whether the coordinator has an initialized `ClusterState`. Better, survey the shards before founding the group.

**Test.** `RecoveryOutageTest.lostNodesCanBeRecoveredAfterAnUnfinishedRecoveryOfTheCoordinators`, expected to fail.

**Way out.** Empty the coordinators again, and run `--lost-nodes`, `--coordinators` and `--lost-nodes`. The test checks that.
