# torn-1: a power failure destroys the whole page that the log was writing

**Found by.** A model that audited 0.5.0, by reading. A test that zeroes that page shows it; no device was seen to do so.

**How it shows.** The log opens without an error, and lacks the acknowledged entries of that page. To a group of three that is an old disk, which it repairs. A shard loses them if it has one replica, or if the disks
of a majority fail so in one power cut.

**Cause.** A commit rewrites the page in which the previous one ended. [The guarantees](../docs/guarantees.md) assume that an interrupted write damages no byte outside itself. The evidence that the page held
synced records is in that page, or in the [sync marker](bug-damage-2.md), which may lag after a power failure. If the marker does not lag, or the page is unreadable, the node reports corruption.

**The attempt.** A padding record ended each batch at a multiple of 4 KiB, and the test passed. A second variant kept a batch below 32 KiB open while a commit ran, to pad once for each commit.
`LogStoreBenchmark` without compaction, with entries of 333 bytes and a sync every 0.5 ms, ran three times each for 4 s, alternately, at a load average of about 50:

| | Log bytes for each byte of entries, at 2,000 a second | At 12,000 | Median sync at 12,000, ms |
|---|---|---|---|
| Unchanged | 1.2 | 1.1 | 0.51 to 0.65 |
| Padding of each batch | 12.3 | 2.1 | 0.59 to 0.69 |
| Padding of each commit | 7.5 to 10.1 | 1.9 | 0.66 to 0.86 |

**Why it was not kept.** The latency is acceptable, but the log then grows by up to 8 MB/s whatever the entries' size. With padding of each batch, two tests of the log's disk budget failed:
`LogStoreContractTest.compactingTheExcessEntriesBringsTheStoreWithinItsBudget` and `SegmentedLogStoreTest.laggingGroupIsRewrittenOnlyAboveTheByteLimit`. Their segments are smaller than a page, so they exaggerate it.
Seven others assume record offsets or segment sizes. By reading, flushes and retention count the bytes of entries, so a small disk could fill with padding. That accounting was not reworked. RocksDB's manifest rewrites its last page too.

| Left to try | Needs |
|---|---|
| Padding, with flushes and retention that count it | The tests of small and full disks again |
| A copy of the last partial page in two alternating slots of the segment, written with each commit | A new segment layout, and a second write for each sync |
| Sync the marker after each commit | Twice the latency. It only turns the loss into reported corruption. |

**Test.** `SegmentedLogStoreTest.syncedEntrySurvivesTheLossOfThePageInWhichTheNextCommitBegins`, expected to fail.
