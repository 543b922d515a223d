# aging-5: A reshard's stalled catch-up kept its slot

**Fixed.**

**Found by** a model testing an aging cluster. The recipient became unavailable during the catch-up. With one slot, a drain between healthy shards had moved nothing after 60 s.

**Cause.** `StallMonitor` timed only the moves that hold a slot in the log.

**Fix.** That of [kernel-6](kernel-6.md), which is the same bug.

**Test.** `StalledCatchUpTest`.
