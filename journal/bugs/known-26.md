# known-26: a value that a write returned stays in the store

**Found by** a model that turned the project's recorded faults into tests.

**Open.** The manual's [erasure times](../../docs/operating/disk-space.md#when-deleted-values-leave-the-disks) omitted this, and now state it.

**How it shows.** Five minutes after a `GETDEL`, the value is in a live entry of the session table on all three replicas. No compaction removes a live entry.

**Cause.** The write's record keeps its result for a retry. `WriteRecords` drops it when a later write of that session raises the floor, or when other sessions displace it. An idle or restarted router sends no such write.

**Proposed fix.** The leader logs an entry that clears the values of records older than the longest retry, as `dropLargeValues` does. Records have no time yet, so this needs a stored field and a cluster version.
A router that sends its floor when idle would not help after its crash.

**Way out.** Send another write for the same key through the same node, or use `GET` and `DEL`.

**Tests.** `ReturnedValueErasureTest.valueLeavesTheStoreWhileTheRouterIsIdle` is expected to fail. `valueLeavesTheStoreWithTheNextWriteOfTheRouter` passes.
