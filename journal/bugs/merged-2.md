# merged-2: The start of a snapshot window never finished under leader changes

**Found by** a model running new seeds (73,000,187), and then on processes. It was new with the fix of [recovery-9](recovery-9.md). A marked coordinator still sent heartbeats but received nothing, and the leader changed every 3 s. The start answered 503 for 30 s.

**Cause.** The 5 s for which a working node may withhold its confirmation began again with each leader. So the fix of one false answer added another deadline in the leader's memory.

**Fix.** That wait is one of the leader's [logged timers](../decisions/job-progress.md). Each leader still gives the nodes 1 s to answer its own request. A limit of 2 s for each leader was rejected: it would discard good snapshots beside a node that has just restarted.

**What remains.** Below cluster version 9 the timers are not logged, so there the start needs a term of 5 s.

**Test.** `VolumeOutcomeTest.startBesideAWorkingServerThatNeverConfirmsEndsUnderLeaderChanges`.
