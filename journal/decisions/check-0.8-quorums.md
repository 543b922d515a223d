# Check of the fixes to recoveries and quorums

A model that had not written them read six commits, and ran them as separate processes: the relayed recovery (1a8b1821), the learner as a commit witness (d80b7733), the unstarted coordinator (4b861f8b),
the leftover marker (260dd083), `recover --trust-disks` (f9c82506), and the status fixes (d94d5335). It found no lost write, no undetected loss of a stop, and no second history.

## Finds

| Find | State |
|---|---|
| A sole coordinator that is killed within about a second of `node add` or `node replace` still waits for the node that has never run. The cluster file names that node, and the commit index, which is saved once a second, does not yet cover the addition. It showed in 3 of 3 runs, and in none of 3 with 5 s before the kill. | Open, as a remainder of [recovery-13](../bugs/recovery-13.md). Starting the node ends the wait. Saving the commit index before the reply should fix it, which was not tried. |
| With one replica for each shard, a server that has most witness shards and has missed the end of a window still needs `recover --resume-history` after a cold start. | The wait is right. The manual denied it, and now names the condition. |

## What held

| Run | Result |
|---|---|
| Cold start with two cut links, old disks at one end of each, and lagging forwarders | Every row through every server, and the hold |
| The same links with forwarders of release 0.7.0, and a final rollback of all nodes to 0.7.0 | The groups waited for the link, as before. Nothing was lost. |
| Two lost servers and two lost coordinators return, with one link of each group cut | They served nothing. The survivors kept their rows and hold. |
| Five servers under writes, all killed as a leader logged a promotion. One returns on an old disk, and another only later. | 10 times, 5 of them beside servers of 0.7.0. Some shards waited for the late server, and no write was lost. |
| A restored server and coordinator beside lagging peers, after a cold start | It waited for the current disks, and then had every row and the hold. |
| Two of three servers restored and started, and the other volumes later | It served nothing, and `restore --volumes` then succeeded. |
| A sole coordinator is replaced, and returns on a disk from before its successor's start, beside an old server | After the promotion the stop survived. Before it, the loss was reported as in 0.7.0, and `recover --coordinators` completed the replacement. |
| A snapshot window beside an unstarted coordinator | `start` exited 3. |
| `recover --trust-disks` with a cluster file that lacks a waiting server | Every row |
| A zone's maintenance and its end; `status` and `backup --output` of 0.7.0 against the brief status | As documented |
| 200 s of recorded load on five servers with power cuts, kills, cut links and changes of members | No violation. The search of one tag exceeded its limit at a counter after more than a minute without a definite answer. One unknown `MSET` and eight unknown increments add up to the value that was read. |

Not tried on processes: a stalled server, the page, and a link that stays cut beyond a revocation.

## The proof in known-29

It is sound for what it states: five machines, with any coordinators on them. Histories 1 and 3 are the same to A and B, histories 2 and 3 are the same to the other four, and only B's disk is old.
It does not cover coordinators on machines of their own, which outlive V and W. There A and B could log the dropping of the witnesses with the coordinators before they acknowledge x. That is a form of its sixth machine.
So the bug is impossible to fix on five machines, and merely not fixed where the coordinators survive, as they do in its test.

## Changed tests and models

| Change | Verdict |
|---|---|
| `volumes.pml`, `ReceiveLaterVerdict` | Weaker, and justified: the old check forbade the very verdict that the fix adds. The new one repeats the action's guard, so as before only the race `unverified-leader-releases` can fail it. The checks on writes are unchanged. Its comment promises more than it checks: a released volume counts as unmarked, so volumes that are restored and started one at a time can all be released. The model also lacks the coordinators' majority, which `LeftoverMarkerTest` covers. |
| `commit_witnesses.pml`, `recovery.pml` | Additions only. With the new switches off, the old bounds are unchanged. |
| `growth.pml` | A comment only. The model has neither the cluster file's names nor an unapplied addition, so it cannot show the first find. |
| `RestartOutageTest`, `WitnessOutageTest`, `OutdatedClusterFileTest`, `NodeConditionChecksTest`, `WebPageBackupFailureTest` | Stricter: expected failures became assertions. The removed steps tested ways out that are no longer needed. The test of the unstarted coordinator waits 5 s before its restart, and so misses the first find. |
| `SoleCoordinatorTest` | Justified, because its old wait is the bug. It now also asserts the wait before the command ends it. |
| `CommitWitnessTest`, `TestCluster`, `TestNode`, `WitnessCandidatesTest`, `AdminRoutesTest` | As strict: moved helpers and added cases. |
| `MonitoredFieldsTest` | Stricter on the fields that remain. `AdminRoutesTest` asserts that the others are omitted. |
| `BackupCommandOutcomeTest` | Stricter. The restore's test passes the id to `JobWatcher` itself, so it does not cover that `RestoreCommand` passes the right one. |
| `RepositoryBackupTest` (998ddc0f) | As strict. It waits for the pin before it releases it, and the assertions are the same. |
| `BulkLoadTest`, one test deleted | Justified. A leader refuses every such operation, which `RequestPathTest.bulkLoadIsInvalid` asserts. |
| `RepositoryJobTest` | As strict or stricter. Every server must be the first reader of a share, and the damaged backup must show two problems. Dropping the replacement's calls only keeps that state observable. |

The changed cases of `RepositoryBackupTest`, `BackupCommandOutcomeTest`, `OutdatedClusterFileTest` and `WebPageBackupFailureTest`, and `ParallelTasksTest`, passed in three runs on an overloaded machine.
