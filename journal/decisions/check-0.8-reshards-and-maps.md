# Check of the changes to reshards, drains, rules, splits and repairs

A model that wrote none of them read and attacked 089e18e8 to 6803ad0d, 3bcf2ce1, bcab1095, baddad29, c6ff7b9e, e21f3de2 and ed266973. It found no new bug, and added the missing test of [cutover-1](../bugs/cutover-timeout.md). Its harnesses were throwaway code.

## Real processes

Each run had 3 coordinators, 4 servers, 20 shards and 60,000 rows, and lasted one to two minutes. Two clients read, wrote and deleted, and checked each read. A fault came every 3 to 7 s: a kill, a pause, a step-down, or once a run at most an emptied server. At the end the load stopped, every job had to end, and every row was compared. No read or row was wrong, and no job remained.

| Runs | Work | Reshards committed, aborted |
|---|---|---|
| 2 | Random concurrent reshards, pauses, aborts and stops, and drains under the resulting rules, on 2,000 chunks | 294, 45 |
| 1 | The same on 40,000 chunks, with three backups | 41, 18 |
| 1 | The same with rows of 2 KB, three splits and three backups | 51, 28 |
| 1 | The same on a cluster of 0.7.0, whose killed nodes returned with either build | 161, 17 |
| 2 | A paused job's staged rows lie between the ids of two committed jobs, whose chunks then leave the shard in one commit | 195, 0 |

**Random jobs are too weak a test of `DeletionBatch`.** A build that ignored the ids of live copies passed them. A merged range spans a live copy only if older and newer ids end in one directive, so the last row arranges that. There the same faulty build returned wrong rows from the second round on, and the real one none in 39 rounds. `DeletionBatchTest` has such a case too.

By reading: the ids in use are listed after a directive's commits and drops, and before its new copies begin. The ids of table files and of a load's segments never merge, and neither do a correction's ranges. A later write into a deleted range cuts that range in the store.

## The simulator

| Seeds | Scenario | Result |
|---|---|---|
| 60, with 4 reshards each | From the first `Prepare`, up to 24 copy requests, replies, hash replies, lists and reports are lost. In most rounds a stop, an abort, or a crash of the coordinators' or a recipient's leader follows. Except during a stop no write wakes an idle copy. | Each job ended within 1.2 s. Every history passed. |
| 30 | While the shards apply a paced split: a stop, a backup, a reshard or a drain, in some seeds after a crash of the coordinators' or a shard's leader | Each ended within about 4 s, all shards split, and every history passed. |

## Not shown

- A paced split on real processes. The least split size is 1 MiB, so the pace matters only from gigabytes of rows.
- The backups of these runs were not restored.
- While repairs wait behind rebuilds that never end, no optional replica move begins anywhere. That is by reading, and is what ed266973 intends for rebuilds that do end. With fake shards, the cluster became balanced once the dead server had returned and rebuilds could end.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `ManyRulesTest` | The expected failure became a plain assertion with the same bound, and a case was added. | As strict. It counts allocated bytes, which could vary with the compiler, but in one run the rules added 3 KB of the 2 MB allowed. |
| `CatchUpSlotTest` | A case was added, and the old one builds the same cluster itself. | As strict |
| `ReportedBacklogTest` | Its keys now have nearly the same position. The bounds are unchanged. | Stricter |
| `ScriptedShard` | Two methods became public. | No effect |
| `CutoverFanOutTest`, `DeletionBatchTest`, `ConcurrentDrainsTest` | Formatting | No effect |

The added tests use fakes or the simulator with fixed seeds. None starts a process or reads the wall clock.
