# operator-5: a hold or a restart cancelled a replica move

**Found by** a model testing the operator's tools.

**How it showed.** A stop during a learner's first file, or a restart of a paused learner, removed the learner and up to 140 MiB of received rows.

**Cause.** The choice between pause and cancellation was repeated at every tick, from the latest report. A pause discards the files in transfer, and an unreachable learner reports nothing, so both looked like no progress.

**Fix.** It is made once, when the pause begins, and cancels only a learner that is known to have received nothing. The files in transfer are still fetched again after the pause. See [members-under-a-hold.md](../decisions/members-under-a-hold.md).

**Test.** `NodeRemovalTest.pausedRemovalSurvivesARestartOfItsNewReplica`.
