# origin-2: coordinators that are bootstrapped again refuse every server

**Found by** a model testing the fix of [history-8](history-8.md), in 2 of 5 bootstraps. No rollback was logged, `backup` exited 75, and the log advised emptying the servers, which held the only rows.

**Cause.** That fix assumed that the rollback detector sees every report before a shard is activated. A report that arrived before the election is stored, and never passes the detector. My test had passed by its timing.

**Fix.** A shard is activated only on a report whose decision the log has. That costs nothing.

**Test.** `LostTopologyTest.reportFromBeforeTheElectionActivatesNoShardOfAnEarlierCreation`.
