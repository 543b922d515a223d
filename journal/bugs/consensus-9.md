# consensus-9: a copy that never committed costs its recipient shard

**Found by** simulator seed 827173, and on real processes by a model testing consensus.

**How it showed.** A copy was confirmed while one member was down, and then aborted. One holder got an old disk, and the other an empty one. With all
servers up, the shard never served again.

**Cause.** A replica that lacked a table file stopped at the copy's confirmation, and gave up its state for a snapshot, although a later entry dropped the copy.

**Fix.** A gap no longer stops a replica before the commit. Three rules replace what the early stop guaranteed:

| Rule | Race in `tables.pml` without it |
|---|---|
| The leader fails a confirmed copy in which a present member has a gap. | `confirmed-gap-is-ignored`: the copy never ends. |
| `Prepare` needs current reports of a quorum. | `prepare-without-reports`: a copy commits that no replica holds. |
| A follower whose log ends at a prepared copy with a gap takes a snapshot, and such a leader issues no receipt. | `prepared-gap-is-ignored`: it counts as recovered, the last holder's disk fails, and the commit arrives. |

**Wrong guesses.** The report proposed only to move the stop to the commit. That turns the outage into a loss: two disks can then fail in turn, each fully
recovered, and the donor deletes rows that no recipient has. Looking ahead in the log for the drop does not help a kept copy, whose drop needs a leader.
Keeping the copy while a quorum holds it would save its progress, but a lasting gap holds back the replica's flushed index, on which the log's retention and
the confirmation of other copies wait.

**Seed 7002308 is another case.** Its copies had committed while one member was down. Both holders then got old disks within 35 ms, the second 4 ms after the first
had restarted. The rows were on no disk any more, so no fix is possible. That exceeds the limit of one wrong disk: the simulator counts a disk as recovered once it has its log,
and `status` only once it has applied it. The simulator was left as it is, so a campaign can meet this again.

**Cost.** A member that returns after a confirmation and before the commit, or replays the log on a new disk, now restarts those copies; before, it took a snapshot.
Members report each confirmed copy every 200 ms until it ends. A follower that catches up and pauses exactly at an aborted `Prepare` still takes a needless snapshot.

**Tests.** `StagedCopyTest.uncommittedCopyDoesNotCostTheShardWhenItsHoldersLoseTheirDisksInTurn` scripts seed 827173, and
`committedCopySurvivesAnAbsentMemberAndOldDisksOfItsHoldersInTurn` seed 7002308 within the limit. `TableCopyTest` has each rule.
