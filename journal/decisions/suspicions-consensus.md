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
| Four voters have no revocation | **True, and left.** A recovery needs all three peers, so a restart beside a dead voter leaves the group without a quorum until that voter returns or `recover --trust-disks` runs. No answer is wrong. Two answers are unsafe (race `recovery-quorum-too-small`). A proof that three survivors issue would be a new protocol, for a size that survives no more faults than three. The manual now says so. | Running: `RestartBesideDeadVoterTest.restartAmongFourVotersWaitsForTheDeadOne` |
| A copy of the only coordinator has no admission wait | **It needs none.** It answers only after servers' heartbeats, which go to the listed address. A copy on other ports acknowledged no stop in four starts of 15 s, beside the running and the stopped original. A copy at the listed address is an old disk of a sole voter, which no wait detects. | Running; the last case by reasoning |
| After a new bootstrap of all coordinators, an emptied server is refused by its peers | **True, and open** as [bootstrap-2](../bugs/bootstrap-1.md#emptied-servers). It takes the new creation id. Reads through the others, `backup` and `export` had all 200 rows, and such a cluster repairs no replica anyway. But the log advised emptying the *older* nodes, which held the only rows. That advice is corrected. | Running |
| The same, if all servers of one shard are empty at that bootstrap | **True, and open** as [bootstrap-3](../bugs/bootstrap-1.md#emptied-servers). In 2 of 3 runs with single replicas the empty shard formed before the rollback was logged, and the coordinator refused the other servers. Their rows stay on their disks. A new cluster looks the same until an old server is heard, which can take any time. The manual gives the order of starts. | Running |
| After `shard add` and a new bootstrap, `backup` exits 3 | True, and open as [bootstrap-1](../bugs/bootstrap-1.md). | Running |
| All coordinators lose a stop that no shard saw (entry 10) | [No fix keeps promise 8](../bugs/audit-10.md). | Reasoning |
