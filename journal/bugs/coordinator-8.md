# coordinator-8: replica moves went on after `stop --wait-cleanup`

**Found by** a model testing the coordinator.

**How it showed.** After the OK, 6 shards gained a voter, and a live server deleted 6 replicas.

**Cause.** A stop waited only for chunk moves and directives. A pause stopped the learner's fetches, but not its promotion.

**Fix.** The pause bars the promotion and is logged, and `wait_cleanup` waits for that. See [members-under-a-hold.md](../decisions/members-under-a-hold.md).

**Test.** `NodeRemovalScenariosTest.noVoterOrReplicaChangesAfterAStopThatWaitsForTheCleanup`, `MembershipTest.loggedPauseBindsALeaderWithAnOlderTarget`, and `pause.pml`.
