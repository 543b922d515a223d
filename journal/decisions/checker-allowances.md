# What the simulator and the checkers excuse

A model that audited 0.5.0 listed the cases that the checks accept or never produce. Another model tried to remove each, for 0.6.1.
CI runs fresh seeds, so a stricter check that fails without a fault of the product would block releases at random.

## Removed

| Allowance | Now | Evidence |
|---|---|---|
| The final writes could end `UNKNOWN` for any reason, such as a shard that never answers | Only an evicted record is accepted. | No other `UNKNOWN` in the 5,000 runs below |
| The black-box check `order` let several `DEL`s share one unknown `SET` | Each `SET` applies once. One that a `GET` read is left to it, and the others are interchangeable. | It agrees with the exhaustive search on 30,000 random histories. The test had excused that difference. |
| A retry could succeed after `invalid` | [Removed in 0.6.0](../bugs/stalls-10.md). `CommandCheck` still counts an `invalid` command as not executed, which is what the status means. | `ControlHistoryTest.rejectsAnotherOutcomeAfterInvalid` |
| Seeded runs omitted store replacement | Half of the seeds have had it since 0.6.0. | [Simulation](../../docs/internals/simulation.md) |

## Kept

| Allowance | Tried | Reason |
|---|---|---|
| `UNKNOWN` for a final write whose record was evicted | Without it, 20 of 602 seeds failed. | Many shapes keep one or two sessions, in order to reach eviction. No shape with the product's 4,096 had such a write. |
| The liveness phase removes a server rate that limits a rebuild | Without it, seeds 730463 and 731167 of 2,000 failed. | Both were still rebuilding under the rate. The first needs 596 kB at 2,000 bytes a second, which is 300 s against a timeout of 120 s. |
| It removes the server rate for jobs, and allows 16 moves | Without both, 3,000 seeds from 730000 passed. | A job that must move as much as that rebuild would time out too, so a rare seed would fail. It needs a timeout that follows from the bytes. `JobLivenessTest` and `QueuedScanTest` keep a rate to the end. |
| It releases holds, resumes jobs and opens the daily window | No | They are meant to stop moves for ever, so nothing could be required to finish. An existing member must recover before they end. |
| Permanent faults begin after every replica has recovered | No | Otherwise a group has no recovered quorum, and waits: [stalls-7](../bugs/stalls-7.md), which no fix can end within promise 9. |
| A replica change may remain beside a faulty node | No | Only if the topology has no successor. The fault then ends, and the change must finish. |
| One wrong server at a time, and `--trust-disks` only on intact disks | No | These are the limits of promise 9. |
| Seeded corruption is always detected | No | A flipped bit of a row is a seeded fault, which [row checksums](row-checksums.md) must hide. A missing row gives "not found", which the checker would rightly report, so `WrongRowTest` scripts it. |
| A stop may take 31 s | No | The caller's clock includes the transit of the request and the reply. |
| No repository, RocksDB, RESP or HTTP | No | They use real threads and I/O. [Other checks](../../docs/internals/verification.md) cover them. |
| `findsLostEntryWithoutRecoveryRule` skips seeds that stall | No | It plants a bug and must find a lost entry, so it hides no fault of the product. |
| With `--cluster`, the checks cannot see a store replacement | No | They have no access to the nodes' logs, and another tool injects the faults. The local scenarios check it. |
