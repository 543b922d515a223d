# A new replica equals a second one before it counts

## Problem

A repaired or rebuilt replica counted as a spare at once. If its source lacked a row, `health` passed while one replica had that row, and an operator could then lose it by an action that the shard claimed to survive.
`LearnerComparisonTest.repairFromTheSourceLeavesNoSpareUntilTheRowIsRight` fails without the rule.

The [pass that compared a learner](learner-comparison.md) also read every row on four replicas, on one thread each, in steps of 32 MiB with two log entries and a poll between them. That would have taken most of a repair by [files](store-files.md).

## Options

Compared by reasoning; the last of each pair was built.

| Question | Rejected | Chosen |
|---|---|---|
| What waits? | The promotion. A repair would then leave two voters for longer, and a replica that is rebuilt in place is a voter already. | Only the count of spares. The flag travels with Raft's progress, so no report shows a replica as usable without it. |
| Who reads? | The new replica alone, against a digest that the others maintain with each write. A `SET` reads nothing, so no such digest exists, and it would not show a row that a disk has lost. | The new replica and one of another origin. The source is thereby checked too. A leaving voter always takes part. |
| Which steps? | Larger pages of the pass. A page ends after a count of bytes, so the next one cannot begin before it. | Ranges of chunks. The digest is a sum, so eight slices run side by side. |
| After a difference? | Halve the range, and vote | The pass that exists, which already saves rows, outvotes and handles absent voters |

The comparison has its own cursor in `ScrubProgress`, so it survives elections and leaves the weekly pass alone. A step that times out is halved, and below 32 MiB the pass takes over, because only that can end a step within a chunk.

## Wrong guesses

- **A replica that is rebuilt from its own copy needs no mark,** because that copy still awaits its comparison. The model refuted it in its first search: the copy can be a learner, which counts for nothing. `ReplicaOrigin` now stores foreign ids negated.
- **A scheduled pass may carry the learners of the last one along.** With a short period the next pass began before the leader had asked about the promotion, and two seeds of `removalOfBothGoodReplicasKeepsTheRow` never ended. Only a requested pass names learners now, and the next one waits a second.

## Not covered

Only owned rows are compared, so the comparison is [repeated when staged rows commit](../bugs/rows-2.md). Delete records and metadata rest on the checksums of their blocks and files. A voter that is rebuilt in place keeps its old rows until the comparison [only if its disk has room](../bugs/known-1.md#rebuilds-in-place).

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/scrub.md) has the outline.

A new replica has whatever its source lacked, and its [files](../../docs/internals/transfers.md#whole-replicas) were not decoded on the way. So it must equal a second replica, one that it is no copy of, before it counts.
Only those two read their rows, in steps of 1 GiB and on several cores. A weekly pass goes on afterwards where it was.

| The replica replaces | Until it has been compared |
|---|---|
| A working one, for a removal, spread or evenness | It is no voter, and the old replica stays. The old one always takes part, so three replicas read their rows if it was the source. |
| One that is down or has been unusable for 10 s, or its own state | It votes at once, because a repair must not wait. But it is no spare: `health` fails, and `status` names it. |

Two replicas cannot show which is wrong. After a difference, or if no other replica is independent, the shard runs a pass as for `scrub start`, with its new members. A new member that differs from all voters is rebuilt.
An undecided range therefore keeps the shard's working replicas from moving, and a new voter from counting. If a voter that stays is down, that pass compares the others, and a further one follows when it is back.
A shard with one live replica has nothing to compare.
