# memory-1: a row that faulty memory changed under a valid checksum

**Found by.** Models that audited 0.5.0 and tested backups, by reading. Each case was then shown by a test that changes the stored bytes. None was run on real processes.

| Case | Cause | State | Test |
|---|---|---|---|
| A backup or snapshot has a deleted or outdated row | No write reaches a row at a [wrong position](moves-2.md). Only an upload checked anything, and only the order of its rows, which a low bit does not change. | **Fixed.** Every such read checks each position, and marks the replica damaged. | `PinnedRowsTest` |
| All recipients of a move answer "not found" for some rows, and the scrub is clean | A wrong key in the export's index. The donor's verification and the scrub read sequentially, which does not use those keys. | **Fixed.** The verification looks up the last row of each block. | `TableWriterTest` |
| `SCAN` and `salvage` return a deleted or outdated row at a wrong position | They checked no position. | **Fixed.** `SCAN` marks the replica damaged, and another one answers. `salvage` treats the row as a damaged block: it asks the other replicas, or reports the range as lost. | `ScrubTest.scanThatMeetsAWrongPositionIsAnsweredByAnotherReplica`, `PinnedRowsTest` |
| A replica serves, copies or backs up a wrong value, or omits a row whose position has left its chunks. | Nothing but the scrub compares replicas. | **Open** | `ScrubTest.rowThatIsWrongUnderAValidChecksumIsNeverServed`, expected to fail |

**Why the rest is open.** No complete fix exists: a bit can flip after any check, such as in the reply. These would narrow it, and neither was built.

| Option | Limit |
|---|---|
| A checksum in each row, from the router on | A new row format. It does not show a missing row. |
| Read each row from two replicas | Twice the reads for every request, copy and backup |

**Cost.** One XXH64 of each key of a backup, snapshot, `SCAN` or salvage, on the thread that serves users. One lookup for each 16 KiB of an export, in the block that is already decoded. Neither was timed.
A shard whose replicas all have a row at a wrong position now stops serving at a backup or `SCAN`, as it did at a copy.
