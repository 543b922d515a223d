# torn-1: a power failure destroyed the whole page that the log was writing

**Found by.** A model that audited 0.5.0, by reading. A test that zeroes that page shows it; no device was seen to do so.

**How it showed.** The log opened without an error, and lacked the acknowledged entries of that page. To a group of three that is an old disk, which it repairs. A shard lost them if it had one replica, or if the disks
of a majority failed so in one power cut.

**Cause.** A commit rewrites the page in which the previous one ended. The evidence that the page held synced records was in that page, or in the [sync marker](damage-2.md), which could lag after a power failure.

**Fix.** The marker holds a copy of that page, and is synced after the segment and before the acknowledgement. Only one of the two files is ever being written, so one slot suffices: a torn marker has an intact segment beside it.
A start restores the page, also an unreadable one. It used to rewrite the whole last commit, where a second power failure could destroy acknowledged pages. It now rewrites only the copied page and what follows.
The marker's file size, and the holes that kept it from changing, are deleted, because the offset no longer lags. The marker takes 8 KiB, and segments are unchanged, so the disk budget and the format's version are too.

[Two slots in the segment](../decisions/one-flush.md) have since replaced the copy in the marker.

| Option | Why not |
|---|---|
| Pad each batch, or each commit, to 4 KiB | Built first. The log grew 7.5 to 12.3 times as fast at 2,000 entries a second, and twice at 12,000. Flushes and retention count entries, and two tests of the disk budget failed. |
| Two alternating slots in the segment, under the commit's own sync | By reasoning, the fastest. It needs two segment layouts, and slots that can hold unsynced bytes. A start cannot tell whether the last commit was synced, so it must still rewrite acknowledged pages. |
| Sync the marker after the acknowledgement | By reasoning, it hides the cost from an idle log. It leaves the same rewrite at a start. |
| Sync the marker without a copy | The same cost, and it only reports the loss. |

**Cost.** Two syncs in sequence for each commit, and 8 KiB more to write. While the marker cannot be written, the log waits, as it does for a segment. `LogStoreBenchmark` with entries of 333 bytes and a sync every 0.5 ms
ran three times each for 4 s, alternately, at a load average of about 60:

| Entries a second | Median sync before, ms | After | p99 before | After |
|---|---|---|---|---|
| 2,000 | 1.08, 3.11, 1.10 | 1.88, 2.39, 2.63 | 6.7, 18.0, 11.6 | 9.8, 14.7, 13.3 |
| 12,000 | 1.27, 1.99, 1.54 | 2.35, 2.46, 2.43 | 8.3, 11.8, 9.0 | 11.9, 11.9, 11.8 |

**On real processes.** A preloaded library killed a server with one replica at a random sync of its log, half of the time within its start, and zeroed or garbled the pages that were not yet synced. In 10 such failures, 0.6.0 lost an
acknowledged row without an error once, and refused to start twice. In 60, this version always started, and restored 24 pages. No row was wrong.

A cluster of 0.6.0 that was killed with moves in flight then ran on this version, on 0.6.0 and on this version again, with a `kill -9` between. It kept all 1,000 rows, and committed its job.

**RocksDB's manifest** rewrites its last page too, and is not repaired. The same library was run for 40 starts on its syncs: 14 exited with corruption, and none served a wrong row. A group of three rebuilds such a node.
If RocksDB opens an older state instead, the log replays the lost flushes, or the node reports that it begins too late. It cannot replay an ingestion, which this fix overlooked: see [sector-3](sector-3.md). Another case was silent: RocksDB skips a block from a zeroed record on, and applies a later block that begins with a whole record.
`ManifestCheck` now refuses that. It was shown only on a constructed file.

**Limit.** A disk that destroys more than the aligned 4 KiB being written. The first start after an upgrade can rewrite the last commit of the earlier release without a copy.

**Tests.** `PowerFailureTest`; in `SyncOrderTest`, `markerIsSyncedAfterEachCommitAndBeforeItsCallback` and `recoveryRewritesOnlyTheCopiedPageOfAnAcknowledgedCommit`;
`SegmentedLogStoreTest.syncedEntrySurvivesTheLossOfThePageInWhichTheNextCommitBegins`; `StoreReplacementTest.unreadablePageOfAnInterruptedCommitLosesNoRow`; `ReplacedStoresTest.zeroedRecordsInsideTheManifestAreCorruption`.

**Changed tests.** Four tests flipped a bit in a log of less than one page, which is now repaired, so they first remove the copy. `truncationBeyondALaggingSyncMarkerIsReportedAsCorruption` and the earlier form of this bug's test
set the marker back behind an acknowledged commit, which no crash does now. The former is deleted. The two tests of the rewrite at a start now empty the marker, and count from the start of the page.

**The script of consensus-6** fails one read of the log, which the start now repeats with direct I/O, so its setup finds no `damaged/`. It passes if that second read fails too.
