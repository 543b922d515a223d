# A learner is compared before it replaces a working voter

## Problem

A new replica copies one source, including a row that the source lacks. The pass that followed a rebuild came too late: the voter that was replaced had been deleted by then, and a second move
deleted the other one. `LearnerComparisonTest` removes the two servers that have the row, and without the rule no replica keeps it.

[A comparison of two replicas](copy-comparison.md) now comes first, and this pass follows only a difference.

## Options

Compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Promote, and keep the old voter until the pass has ended | The pass exists already. But a shard then has four voters for as long as it takes to read it, and two of them in one zone, whose outage would stop it. |
| Compare the learner with the leaving voter only | Two reads instead of four, and the number of good replicas never falls. But a difference needs the others anyway, and it would be a third kind of step with its own cursor. |
| Wait for a pass of all voters, whatever their state | A server that is down for maintenance would block every removal that shares a shard with it. |
| **The learner takes part in an ordinary pass, of the voters that are present** | Chosen |

The pass lists its learners in the replicated progress, so it survives elections. Raft only asks the state machine whether a learner may be promoted.

## Rules

- **A learner has no vote.** Two of four would be no majority, so the voters decide alone, and any difference takes the learner off the list. One that inherited the gap differs in the next pass, and is rebuilt. That costs extra passes, in a rare case.
- **A learner is outvoted only by all voters.** Otherwise it may be a copy of the absent one, and the only other replica with the row. The range becomes a dispute instead.
- **A pass without some voter** proves nothing about independence, and does not count as complete. Another follows.
- **A repair does not wait.** If the leaving voter is down, or has been unusable for 10 s, nothing that could be compared is deleted, and the shard lacks redundancy. The 10 s keep a moment of lag, or a new leader's first round, from skipping the comparison.

A clean pass also makes the learner independent, so none follows its promotion. That exposed a second fault: a learner that merely applied the steps of a pass, as a paused one does, became independent without having been compared. A step now names its participants.

## Cost

A replica move reads its shard on four replicas before it ends, instead of on three afterwards. So a removal takes longer by one requested pass for each of its replicas, which run side by side under the pacer. A stop waits for none of it.

## Not covered

`new_replicas.pml` has the rule, but not this pass. The simulator's campaigns run it in every replica move.
A leaving voter that is down at the moment of the promotion is not compared. It [keeps its rows](../bugs/known-9.md) until its successor has been.

## Two learners

Seed 7,100,760 on an unreleased commit never ended the removal of two servers of one shard. A new pass named only the learners that waited, so each of the two began a pass without the other, apparently before
the other could be promoted. A pass now also names the learners of the last one. With that change limited to that shard and time, the seed passes. No scripted test shows it.
