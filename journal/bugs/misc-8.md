# misc-8: `moves_in_flight` exceeded `max_concurrent_moves`

**Found by** a model running a reshard beside a busy balancer: 261 at a limit of 250, in one run.

**Cause.** A move's slot is free once its commit is proposed, since it copies nothing more. A catch-up could take it at once, while the status counted the old move until the commit was applied.
The first guess, that `MoveActions.hasFreeSlot` admits too many moves, was wrong: the leader already counts catch-ups before it proposes.

**Fix.** The status counts such a slot once. Making catch-ups wait for the commit would let the balancer take every freed slot first.

**Cost.** None. The run on 400 shards was not repeated.

**Test.** `ReshardCatchUpTest.slotThatPassesFromACommitToACatchUpCountsOnce`.
