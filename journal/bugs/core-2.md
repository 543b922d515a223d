# core-2: A hung sync of the state store stalled a shard while `health` exited 0

**Found by.** A model testing disk faults. Its report was lost, so the fault was injected again.

**How it showed.** With the syncs below `state/` blocked on a shard's leader, under writes of 100 kB, no write succeeded for the last 51 s of a run of 70 s. `health` exited 0.

**Cause.** The log still synced, so the disk did not count as hung. The store stalled its writes, so nothing was applied, but only a paused state machine or a hung read made a leader hand over.

**Fix.** A replica whose store has taken no entry for 3 s is behind, so a leader hands over to a voter that has applied more. Heartbeats report a flush of over 10 s as a hung disk.
In the same run the longest gap between writes was 1.9 s, and `health` exited 3 with "server-1 has a hung disk".

**Rejected.** Declining leadership for a hung flush, as for a hung log: slow compaction can delay the flushes of all replicas, and then none would campaign.

**Cost.** A flush that waits over 10 s for compaction now shows in `health`. It already made the server count as stalled.

**Tests.** `ApplyingTest.leaderWhoseStateStoreTakesNoWritesHandsOver`, `leaderStaysIfNoStateStoreTakesWrites` and `replicaWhoseFlushHangsIsNotUsable`.
