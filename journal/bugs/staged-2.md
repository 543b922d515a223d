# staged-2: no move begins after the witness shards have started on old disks

Open. **Found by** a model that [checked](../decisions/check-0.8-staged-rows.md) the fix of [arrivals-5](arrivals-5.md), on real processes. It also shows without that fix, and in 0.7.0.

**How it shows.** All three servers of five shards start on disks from before the coordinators' last election, while the leader keeps running. `health` passes, but a reshard made no progress in 20 s, and in the simulator none in 60 s.
`status` says that the leader waits for a majority of the witness shards. With their latest disks the reshard commits at once. A restart of the leader ends the wait, and a `stop` is still OK.

**Cause,** by reading. `DirectiveSender.onReport` never lowers `acknowledgedSequence`, so a shard that has lost an acknowledged list gets no new one unless its list changes or its chunks differ from the map.
`WitnessProgress.isWitnessed` uses the latest reports, which name an earlier leadership.

**Not fixed,** because the code was frozen for the release of 0.8.0. A report of a new shard leader with a lower sequence than the acknowledged one could mark the list as changed.

**Test.** `IdleWitnessOldDiskTest`, expected to fail.
