# memory-1: a row that faulty memory changed under a valid checksum

**Found by.** Models that audited 0.5.0 and tested backups, by reading. Each case was then shown by a test that changes the stored bytes. 

| Case | Cause | State | Test |
|---|---|---|---|
| A backup or snapshot has a deleted or outdated row | No write reaches a row at a [wrong position](moves-2.md). Only an upload checked anything, and only the order of its rows, which a low bit does not change. | **Fixed.** Every such read checks each position, and marks the replica damaged. | `PinnedRowsTest` |
| All recipients of a move answer "not found" for some rows, and the scrub is clean | A wrong key in the export's index. The donor's verification and the scrub read sequentially, which does not use those keys. | **Fixed.** The verification looks up the last row of each block. | `TableWriterTest` |
| `SCAN` and `salvage` return a deleted or outdated row at a wrong position | They checked no position. | **Fixed.** `SCAN` marks the replica damaged, and another one answers. `salvage` treats the row as a damaged block: it asks the other replicas, or reports the range as lost. | `ScrubTest.scanThatMeetsAWrongPositionIsAnsweredByAnotherReplica`, `PinnedRowsTest` |
| A replica serves, copies or backs up a wrong value, or omits a row whose position has left its chunks. | Nothing but the scrub compared replicas. | **Fixed** by [row checksums](../decisions/row-checksums.md) and [memory protection](../decisions/memory-protection.md). | `ScrubTest.rowThatIsWrongUnderAValidChecksumIsNeverServed`, `WrongRowTest`, `WrongRowProcessTest`, `MemoryProtectionTest` |
| A move turns one wrong or missing row into three, and deletes the good ones | One replica exported, and nothing compared it. | **Fixed** by [a second replica's confirmation](../decisions/copy-confirmation.md). | `WrongRowTest`, `confirmation.pml` |
| Replica moves delete the replicas with a row that their source lacked | A learner was promoted unseen. | **Fixed** by [comparing it first](../decisions/learner-comparison.md). | `LearnerComparisonTest` |
| A backup lacks a row, or has a deleted one, with exit 0 | One replica uploaded, and nothing compared it. | **Fixed** by [confirming each page](../decisions/backup-confirmation.md). | `BackupConfirmationTest`, `WrongRowProcessTest` |
| Replicas that differ without a majority all serve, so a read depends on the leader | The scrub only counted the conflict. | **Fixed.** [The range is refused](../decisions/disputed-ranges.md). | `WrongRowTest`, `WrongRowProcessTest` |

**What remains.** No complete fix exists: a bit can flip before the first check or after the last. And only a comparison shows a missing row, so a `GET` or a `snapshot` can still omit one. Reading each row from two replicas would
close that, at twice the reads and a round trip for every request. The [manual](../../docs/operating/scrub.md#limits) states both limits.

**Cost of the first three fixes.** One XXH64 of each key of a backup, snapshot, `SCAN` or salvage, on the thread that serves users. One lookup for each 16 KiB of an export, in the block that is already decoded. Neither was timed.
A shard whose replicas all have a row at a wrong position now stops serving at a backup or `SCAN`, as it did at a copy.
