# known-26: a value that a write returned stayed in the store

**Found by** a model that turned the project's recorded faults into tests.

**How it showed.** Five minutes after a `GETDEL`, the value was in a live entry of the session table on all three replicas. No compaction removes a live entry.

**Cause.** The write's record keeps its result for a retry. `WriteRecords` dropped it only when a later write of that session raised the floor, or when other sessions displaced it. An idle or restarted router sends no such write.

**Fix.** From cluster version 9, a leader whose records hold any value logs `expire_results` every two minutes. The entry drops the values that the previous one has marked, and marks the others. The records stay, so no retry is applied twice.
It also covers the records of earlier releases, and those that a donor keeps after a move.

| Other option, by reasoning | Why not |
|---|---|
| A time in each record | Every entry of writes would need the leader's clock, and a clock step would drop or keep all values. |
| The router sends its floor when idle | It does not help after a crash. |
| Drop by the session's last use | Each move that brings a record of the session counts as a use. |

**Cost.** One entry and one visit of a shard's records, at most 131,072, every two minutes while any has a value. A retry that comes over two minutes after its write can get `UNKNOWN` instead of the result; the default timeouts are 1.8 and 10 s.

**Not the same cause.** The [memory of large results](resp-3.md) has no limit for a server. Expiry frees it, but does not lower the peak.

**Tests.** `ReturnedValueErasureTest.valueLeavesTheStoreWhileTheRouterIsIdle` failed before. `valueStaysForRetriesUntilTheSecondExpiry` shows the lower bound.
