# recovery-13: a sole coordinator waited for an added one that had never run

**Found by** a model testing the operator's tools.

**How it showed.** A cluster with one coordinator runs `node add --role coordinator`, and restarts before the new node's first start. The group waited for its peers, every row was unavailable, and `node remove` of the new node exited 75.

**Cause.** A sole coordinator's disk may be from before the group grew, so it counts as a voter every coordinator that its log, its topology or a server names ([core-3](core-3.md)). All three named the new one from `node add` on.

**Fix.** From cluster version 9, a coordinator that is added beside a sole one is listed in `Topology.unstarted_coordinators`. It is no learner, and no server names it. The leader removes it from that list when its heartbeat arrives.
From there on everything is as it was from `node add` on, so `growth.pml` is unchanged: a disk from between the two entries equals one from before the first.

Three details make that true.

- The second entry is a placement decision. Otherwise the witness shards could not tell a disk from before it from a current one.
- The first plan made the unstarted node a learner and only delayed its promotion. A sole coordinator on an old disk would then send entries to a real voter, without ever having heard of the growth.
- A server's connection to the node does not count as its start. It would make the running leader recover again at every growth.

**Test.** `RestartOutageTest.soleCoordinatorDoesNotAwaitAnAddedOneThatHasNeverRun` and `UnstartedCoordinatorTest`.

**Cost.** One more topology version, and up to a heartbeat interval, before the group grows. A sole coordinator still waits for an added one that has run once and fails before its promotion, because that may be a voter.
