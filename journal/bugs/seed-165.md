# seed-165: A stop's cleanup never ends beside a change of two members

**Found by** the simulator: 9 of the first 3,000 seeds, among them 165, and one fresh seed in CI. It came from [the wait for replica moves](../decisions/members-under-a-hold.md).

**How it showed.** `stop --wait-cleanup` stayed `retryable`, "waiting for shards to pause or end their replica moves".

**Cause.** The design assumed that a change replaces one member. Two removals, or a move whose target is replaced, give a change with several new members, which are promoted one
at a time. `judgeChange` let a change run to its end once any new member voted. If the next one was dead, it neither ended nor paused. `Reporter` also withheld the pause while any voter was new.

**Fix.** Only a change whose targets all vote runs on. Any other pauses, and its shard reports the pause with its voters. The coordinator then records those as the previous
members, so the removed voter deletes its replica and the promoted one is repaired like any member. The stop waits for that. `pause.pml` now has two learners, and the race `unrecorded-promotion`.

**Wrong guess.** I first only paused, and exempted voters from the pause of rebuilds. Seed 2963 then showed the removed voter waiting for a leader for as long as the hold lasted, because the topology still listed it.
I then tested only the new members for a vote. In seed 25933 a previous member had been removed, became a target again, and died as a learner.
And I recorded the voters only after a promotion. In seed 30241 a learner that the change had dropped stayed in the topology, and waited like that voter.

**Tests.** `NodeRemovalScenariosTest.stopPausesAChangeOfTwoMembersAfterItsFirstPromotion`, and in `NodeRemovalTest`, `stopPausesAChangeThatWaitsForAPreviousMember` and `pausedChangeDropsTheLearnerThatItNoLongerTargets`.

**Cost.** One more topology for such a change. The failure's rate, 0.3% of seeds, was known before CI met it: 40 fresh seeds fail one run in nine at that rate.
