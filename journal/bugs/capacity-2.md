# capacity-2: deleting rows does not free a disk that has no room for a flush

Open. **Found by** a model [checking the fixes of full disks](../decisions/check-0.8-full-disks.md), on real processes. 0.7.0 has it too.

**How it showed.** One of three servers had a disk of 200 MiB, which another file filled under writes. The users then deleted 96% of the rows.
The server accepted a smaller snapshot, but its disk stayed full, and `health` called it hung. The shards served correct rows from the other two.

| Build and disk | Runs | Stuck to the end of the run | Space back after 65 to 75 s |
|---|---|---|---|
| 0.8.0, 200 MiB | 6 | 1: for 45 s, and for 25 s more after a restart | 3 |
| 0.7.0, 200 MiB | 2 | 1: for 90 s | 1 |
| 0.8.0, 1,200 MiB | 2 | 0 | 0 |

**Cause.** `SnapshotReceiver.onOffer` discards the state with a flush, and only that frees its files. The flush must first write the memtable, which does not fit.
A reserve normally leaves that room, unless it is small or another program has used it.
The delays are a second fault: the other replicas' rebuilds began exactly 60 s after the first, which is `IncomingSnapshot.STALL_TIMEOUT_MS`, although they would have freed the space that it lacked.

**Remedy.** With more space the server was healthy within 4 s.

**Not fixed.** No fix was attempted, because the release was minutes away. It needs a way to drop a discarded replica's files before a flush, or a reserve file that is released for that flush.

**Test.** `FullDiskRebuildTest.fullDiskIsRebuiltAlthoughItsFlushDoesNotFit` is expected to fail. A hung flush of the fake disk stands for one that does not fit. No test covers the delay.
