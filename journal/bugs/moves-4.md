# moves-4: a kept copy loses new writes after a restore of volume snapshots

**Found by** a model testing moves, on real processes.

**How it showed.** The donor's snapshots preceded the recipient's by 201 writes. After the restore, the reshard's commit lost 201 of 500 new acknowledged writes.

**Cause.** The cursor was a count of changes. The donor took the higher count for a sign that it was stale itself, waited until new writes had reached it, and never sent those.

**Fix.** The cursor, `Prepare` and the receipts name the donor's last change by leadership id and index, and a donor that lacks that entry restarts the copy.
This does not depend on the hold.
[shard-history.md](../decisions/shard-history.md) has the design, the wrong guesses and the cost.

The finder's script can no longer set its trigger, because `hold-while` now waits for the cut-off donor. The same steps under a plain `stop` restart the copy, and no row differs.

**Tests.** `ShardHistoryTest`, `CopySenderTest.confirmedLeaderReportsACursorOfALostHistory`, `MoveActionsTest.commitNeedsReceiptsOfOneHistory`,
`RowVersionsTest.droppedCopyLeavesNoDeleteRecord`, and the race `cursor-is-a-count`.
