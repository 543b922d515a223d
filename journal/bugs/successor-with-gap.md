# A replica move removed the only complete copy of a shard

**Found by** the simulator, with seed 34 on an unreleased commit. The rule at fault is also in 0.6.2.

**How it showed.** A shard of one replica moved to another server while it received a copy. The new replica had missed one of that copy's table files. It became the only voter, the copy's move committed,
and it then needed a snapshot that no member could offer. The shard stayed down.

**Cause.** A voter was removed once a quorum of the others had *applied* the last membership. A replica that lacks a table file applies its entry too, and records a gap.

**Fix.** Followers report the index up to which their state is complete, and a removal needs a quorum of the remaining voters without a gap before the membership. A later gap cannot be prepared without a complete quorum.
Promotion is unchanged, because an added voter deletes nothing, and a repair should not wait for a copy.

**Test.** `MembershipTest.soleVoterStaysWhileItsSuccessorHasAGap`. The seed passes with only this change. The model of table files has no change of members, so it does not cover this.
