# Suspicions about consensus

A model auditing the manual and the journal raised these. A second model gave the verdicts.

| Suspicion | Verdict | Seen by |
|---|---|---|
| A server that is removed from a group and added again is a second wrong disk (entry 12) | **True in one order, and fixed.** Deleting the replica before it is added again forgets nothing that counts: the removal completes only when a quorum of the others has applied it. But a server could learn of its removal after the leader had added and promoted it again, and then deleted acknowledged entries. It now keeps a replica whose log names it for a later topology version. | Reading; `MembershipTest.replicaThatWasAddedAgainSurvivesTheLateNewsOfItsRemoval` |
| Two truly wrong disks in a group lose writes (entry 12) | No fix exists for three voters: both holders of a commit may be those two. | Reasoning |
| One removal of a server never ended, in 1,500 seeds (entry 34) | Not reproduced. Its seed was not recorded, and the simulator has changed since. Every seed's liveness phase checks removals. Of 2,300 new seeds none failed in a removal. | Running |
| The coordinator leader changed six times while 1,000 servers connected (entry 45) | Not reproduced, and not diagnosed: it was seen on 0.1.0, on machines that are not available. A leader change costs time and no answer, and the seeds run with one every 3 s. | Reading |
| A rebuilt leader releases log that an absent member needs (`LogRetention.updateNeeds`) | **True, and left.** It assumes that the absent member needs its own log's start, so the third replica discards older entries. Only a leader sends entries, and this one lacks them, so keeping them would help only if the leadership moved before the member returned. The cost is one rebuild. A quorum's flushed state is always there to serve it. | Reading |
| Monitoring calls a shard with two rebuilding replicas unavailable (contradiction 5) | The manual was outdated: `GroupCondition.getSpareCount` counts them toward a quorum. Corrected. | Reading |
| Promise 9 covers any group, the consensus page only three voters (contradiction 9) | The consensus page is right, and the guarantees now say so. With one voter the old disk is the only copy. | Reading |
| The liveness phase never crashes a survivor beside a dead node | It does now, at its end, unless a group may have four voters. No seed of 1,500 failed there. | Running |
| All coordinators lose a stop that no shard saw (entry 10) | [No fix keeps promise 8](bug-audit-10.md). | Reasoning |
