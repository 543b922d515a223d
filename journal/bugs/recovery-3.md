# recovery-3: `recover --coordinators` and `recover --lost-nodes` wait for each other

**Found by** a model testing recoveries.

**How it shows.** All coordinators and two servers of a shard are lost, and the coordinators start on empty disks. `status` advises `recover --coordinators`, which exits 75: "waiting for a leader of the shards". From then on `--lost-nodes` exits 75 too: "the coordinators have not logged the lost nodes". No row is readable.

**Cause.** The first attempt founds a Raft group before its survey (`CoordinatorRecovery`), and that group's leader appends entries. `SurveyResult` takes those for a cluster state, so `RecoveryRun` waits to log the lost nodes before it sends any order.

**Fix.** A coordinator says in its report whether its log has begun a history, and only such a one counts as a state. The wait of `recover --coordinators` names `--lost-nodes`.

**Rejected.** Founding the group only after the survey. The leader drives the survey, and a quorum can still be lost between the two, so the founded group must be harmless in any case, as in [recovery-7](recovery-7.md).

**Tests.** `RecoveryOutageTest.lostNodesCanBeRecoveredAfterAnUnfinishedRecoveryOfTheCoordinators`, and the [generated orders](../decisions/recovery-orders.md).
