# stalls-6: paused replica moves blocked a repair

**Found by** a model testing liveness.

**How it showed.** Four paused moves onto one server kept a dead server's replicas from being rebuilt until the hold ended.

**Cause.** `PlacementSnapshot` counted a paused move against its server's limit of new replicas.

**Fix.** It does not count. The fix of [operator-5](operator-5.md) keeps more moves paused, and would have made this common.

**Cost.** After the hold, a server can have more than four new replicas; it still receives one large snapshot at a time.

**Test.** `NodeRemovalTest.pausedMovesLeaveTheirServerFreeForARepair`.
