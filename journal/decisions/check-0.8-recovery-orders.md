# Check of the recovery orders and of the deletion on a full disk

A model that did not write them read 3c562b6e and 20becd7a, and attacked them on real processes.

## Finds

Each passes with its trigger left out. In the first three, the shard that acknowledged the undone writes never failed, but the operator had accepted a loss in another shard.

| Id | Trigger | Result | In 0.7.0 |
|---|---|---|---|
| orders-4 | A recipient's only survivor holds the prepared copy of an aborted job, and has missed a second job that committed. | `OwnershipRepair.shouldCommit` commits that copy. 191 of 191 moved rows were stale, and `status` named no range. | The same with surviving coordinators. Without them it refused, by reading. |
| orders-1 | A range moves from shard 0 to 1 to 2. The survivors of 0 and 2 have missed both moves, and the coordinators are lost. | Only shard 0 claims the range, and an inventory has no hints. 103 of 103 rows were stale, and no range was named. | The same. |
| orders-3 | After a power cut, `--trust-disks` continues the coordinators and a donor from disks that precede a move. | The donor served 103 stale rows and took a write, 15 s after `status` showed the rollback. `recover --coordinators --accept-data-loss` made the rows current. | The same, and the rows stayed stale. |
| [seed-399](../bugs/seed-399.md) | A founder misses the first history, and a second coordinator is emptied. | No leader until `--trust-disks`. | It passes. |

So one limit in [the decision](recovery-orders.md) is too mild: a lagging donor does not stop when the coordinators notice their rollback. None of the fixes is small, and a revert would remove only one path to orders-4.

## What held

- A disputed range went to its latest owner. An unowned one without a copy was named, and refused reads.
- With the recipient running, `--trust-disks` left the lagging donor unconfirmed, and the recovery needed no confirmation.
- A completely full server deleted its stores about 30 s after its last replica was rebuilt, also with the coordinator paused. One that was killed within that time started and freed its disk.
- A full server with a shard's only replica kept it for 75 s, beside a learner that had no source. All rows were right after each of these three runs.

A full server that a shard adds again before the topology arrives was only read. `findAssignedShards` covers it, but no test does.

## The script of recovery-4

It still exits 1, with 20 of 2,000 rows unavailable, and the script is wrong. The balancer answers its reshard by moving three other chunks to shard 0, whose survivor is down. Their donor deletes them, so they exist only on the lost machines.
`status` names exactly that range. With the balancer's window closed, the same script reads all 2,000 rows and exits 0.

## Changed tests

| Test | Verdict |
|---|---|
| `StatusTruthTest` | As strict: it still compares the whole remedy, which has gained `--lost-nodes` and still lacks `--trust-disks`. |
| `RecoveryOutageTest` | Stricter. Three expected failures are plain assertions, and only their workarounds are gone. The first test now demands every write, and no read by the outdated map. |
| `RepairSpaceTest` | As strict. The end of a repair after space returns has its own test. The deletion test reads the node's new disk, and adds that no write is lost. |
| `SurveyResultTest`, `LostNodesScript` | A constructor's argument and new methods. Every key has a value above 0, so `countLostWrites` still reads them all. |

The added tests use the simulator with fixed seeds, or plain files, so none has a race. `RecoveryOrdersTest` demands a named range only for missing rows, and accepts stale ones after any shard's loss verdict. It therefore cannot see orders-1 or orders-4.
