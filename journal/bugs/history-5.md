# history-5: a topology version is used twice, and a removal stays paused

**Found by** a model testing restores of volumes. The servers' snapshots held a version 7 that paused a rebuild. The restored coordinators published another version 7 without the pause, and the job stood at 0 B/s.

**Cause.** The leader passed an equal version only if its placement differed, and a pause is no placement.

**Fix.** A topology names the leadership that published it, and the leader passes an equal version of another leadership. A hash of the bytes would need no stored field, but would depend on the serialization.

**Wrong guess.** My first test passed without the fix: it put a server with a replica into maintenance, which published a further version by itself. It now asserts that the two versions are equal.

**Cost.** 10 bytes in a topology and in a heartbeat.

**Tests.** `LostTopologyTest.serversGiveUpALostTopologyWhoseVersionWasUsedAgain`, `topologies.pml`.
