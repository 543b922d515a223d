# upgrade-3: the first start after an upgrade can miss a truncated log (open)

**Found by** a model reviewing the tests that the fix of [torn-1](bug-torn-1.md) had changed. It restored a deleted test with a sync marker as 0.6.0 wrote it. It was not shown on real processes.

**Cause.** The marker of 0.6.0 could lag after a power failure, so it also held the segment's size. The present one never lags, and the size is no longer read. A group of three repairs such a log as an old disk.

**Not tried.** Comparing the old size again. The check must end once a start has truncated the tail, although a full disk can keep the old marker, or a healthy log would be called corrupt.

**Workaround.** Start and stop 0.6.0 once before the upgrade.

**Expected to fail.** `SegmentedLogStoreTest.truncationBeyondALaggingMarkerOfRelease060IsReportedAsCorruption`.
