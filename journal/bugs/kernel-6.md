# kernel-6: A stalled catch-up kept its slot, and blocked the moves of healthy shards

**Found by** a model testing the core. A reshard's recipient lost its quorum during the catch-up. With one slot, a drain between healthy shards still waited after 60 s.

**Cause.** `StallMonitor` timed the moves that hold a slot in the log. A catch-up holds one only in the leader's memory.

**Fix.** It times both, and a catch-up's time begins when it gets its slot. A catch-up gets none while its donor or recipient has no leader or lags, or each of the recipient's catch-ups would hold the slot for 10 s in turn.
The report proposed `isResponsive` for that. It is false for every shard when a term begins, which would have brought back stops-1.

**Cost.** A catch-up without progress logs its stall twice a second, as a scan does. The abort keeps its copy.

**Test.** `StalledCatchUpTest`.
