# upgrade-3: the first start after an upgrade could miss a truncated log

- **Found by** a model reviewing the tests that the fix of [torn-1](torn-1.md) had changed. It restored a deleted test with a sync marker as 0.6.0 wrote it. It was not shown on real processes.
- **Cause.** The marker of 0.6.0 could lag after a power failure, so it also held the segment's size. The present one never lags, and 0.6.1 stopped reading the size. A group of three repaired such a log as an old disk, and a shard of one replica lost writes.
- **Fix.** The size is compared again. A start cuts the preallocated zeros off the segment, so the size must be gone before that: the start's own marker replaces it, and if a full disk refuses that write, the marker is emptied and synced.
- **Wrong guess.** An upgrade step, to start and stop 0.6.0 first, stood in for this in 0.6.1, out of fear that a healthy log would be called corrupt. The order above settles that.
- **Cost.** None for writes.
- **Tests.** `SegmentedLogStoreTest.truncationBeyondALaggingMarkerOfRelease060IsReportedAsCorruption` fails without the fix. `fileSizeInAMarkerOfRelease060DoesNotOutlastTheFirstStart` guards the healthy log.
