# Suspicions about the coordinator, moves and status

Models raised these by reading the code and the manual. Another model gave the verdicts.

## Fixed

| Suspicion | Fix | Test |
|---|---|---|
| A scan or export that always fails counts as progress | After three failed batches in a row the donor reports that as the reason, and no longer as a queue. The move is aborted after 10 s, and tried again. | `StagedCopyTest.moveWhoseFilesAlwaysFailSaysSoAndIsAborted` |
| A paused replica move hides a zone's majority | The warning uses the present voters while a move is paused. | `ReplicaRepairTest.pausedMoveDoesNotHideTheMajorityOfAZone` |
| The 15 s that make a shard hot restart with each term | Followers measure too. A new leader still forgets which hot chunks were separated, so the balancer may rejoin two, which are then separated again. | `LoadBalancingTest.hotChunksAreSeparatedWithALeaderChangeEveryThreeSeconds` |
| The 90 s for an unsettled server restart with each term | Each coordinator also times each server. A restart of the coordinator still resets that, which only postpones optional moves. | `CoordinatorFaultsTest.restartingServerPostponesOptionalMovesOnlyBrieflyAcrossTerms` |
| Four optional moves that wait for a dead server in maintenance delay a repair onto their target | Their new replicas count as receiving only until they are usable. | `ReplicaRepairTest.optionalMovesThatAwaitADeadServerInMaintenanceDelayNoRepair` |
| A replica move is cancelled on an outdated report, after its learner has replaced a voter | The shard then had to rebuild the replica that it had just removed, under the hold. A move is now paused first, and cancelled once the shard has logged the pause. | `NodeRemovalScenariosTest.stopDoesNotUndoAMoveThatHasEndedSinceItsLastReport`, and the race `unpaused-cancellation` |
| [stalls-4](../bugs/stalls-4.md) remains for a donor with one replica | A third node forwards the copy's requests and files (`Detours`). A recipient that was only down looks the same, so probes also take the direct link, whose first reply ends the detour. The forwarder's own transfers pay for the bytes. | `JobLivenessTest.copyBetweenSoleReplicasAvoidsTheirCutLink` and `copyTakesNoDetourAfterARestartOfItsRecipient` |
| Two rules that fit only separately pass a drain's check | See [misc-1](../bugs/misc-1.md). | |

## Not fixed

All by reading, unless a test is named.

| Suspicion | Verdict |
|---|---|
| Moves were in flight for 182 s on one-core servers | Not reproduced; it needs those machines. A server sends its oldest copies first, so the age of an open move is its queue divided by the rate: at 9 MiB/s, 26 chunks of 64 MiB take over 180 s. That fits without a hang. [core-4](../bugs/core-4.md) was a real one in the same queue, but needs a reshard. The checker's limit is unchanged. |
| Frozen chunks refuse requests without bound while the coordinators have no quorum | It cannot be fixed in this design. The donor cannot tell whether the commit is in the log and the recipient already serves, so a timeout would allow two owners. `guarantees.md` now lists it. The one run without faults, at a load average of 319, was [not reproduced](audit.md). |
| A server that hears the coordinators but no other server is not repaired | True, and [fixed](../bugs/partition-1.md). |
| An idle server's hung disk is not repaired | It shows at the next write, and `health` writes to every group. |
| The page showed a healthy removal as degraded, and a rebuild with more bytes than its total | Both were fixed before. `ReplicaStatusTest.removalOfAHealthyServerIsNeverAProblem` covers the first. `NodeRemovals` derives the bytes done from the total, and `RebuildText` stops at 99%. |
| A drain still follows its rule | By reading, no fault: [that is the design](final-placement.md), and [the manual](../../docs/concepts/balancer.md) promises it. A drain without room under its rule is [rejected](../bugs/stalls-8.md). |
| [stalls-5](../bugs/stalls-5.md) remains if the donor's leaders keep restarting | True while a pass over the changed keys outlasts every leader's process. The fix is an index of changes by number, which costs each write a record and needs a new format. A cheaper one, generations of changed keys, was built and dropped: a simulation with 3,000 changed keys and a restart every 3 s committed after 105 s without it, and 92 s with it. |

## Contradictions in the manual

| Topic | Which side was right |
|---|---|
| Whether a repair has a forecast | It has: `ReplicaStatusTest.repairEndsAtItsForecastTime`. |
| The latency budget | It applies to each queue. |
| Whether moves and jobs always finish | A cut link between leaders no longer stops them. The promise now names its two limits: room, and a link between the two shards. |
| What goes on under a hold | Every repair, including the removal of a dead server and the rebuild of a damaged replica. |
| The fault table's 10 s and exit on a corrupt log | Both are of 0.2.0, and the cells now say so. The table was not measured again. |
