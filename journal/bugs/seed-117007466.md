# seed-117007466: the simulator expected a removed coordinator to recover

**Found by** the simulator, in a campaign before release 0.8.0. A model diagnosed it. The simulator's expectation was wrong, and the product is unchanged.

**How it showed.** `Liveness: waited 120000 ms until node 1 has recovered beside node 11`, on commit 79ecb80b0. On f39cf4c8c the seed draws another cluster, and passes.

**Cause.** Coordinator 10 replaced coordinator 1, and entry 137 removed node 1 from the voters. Entry 141 added node 11 as a learner, which then crashed for good before it was promoted.
A leaving coordinator stays in the topology until its group has all target members (`TopologyDriver.hasLeft`), so node 1 stayed there.
The liveness phase restarts a survivor beside a dead node, and drew it from the topology. It drew node 1, whose log ended at entry 136, and which no leader replicates to any more.

**Fix.** `LivenessPhase` draws again if the node is a leaving coordinator that the leader no longer has as a member. A leaving coordinator that is still a member must recover as before, and other seeds make the same draws.
If no coordinator leads at that moment, the removed one can still be drawn.

**Test.** None was added. With the fix alone, the seed restarts node 10 on its commit, and passes.
