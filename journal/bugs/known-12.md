# known-12: a shard that knew it had lost a range answered "not found"

**Found by** a model that reproduced the project's recorded faults on real processes.

**How it showed.** A sole replica started on a disk from before a move. 97 of 200 rows read as "not found", `SET NX` succeeded for all of them, and `backup` and `export` exited 0 with 103 rows.

**Cause.** `OwnershipRepair` recorded the range, but only reports read it, and only for 24 hours. The record also stayed behind when the chunks moved.

**Fix.** From cluster version 9, `IncompleteRanges` makes reads of absent keys, scans, conditional writes, deletes, snapshots and backups fail. The state moves with the chunks, and ends with
`repair accept-loss`. See [the decision](../decisions/incomplete-ranges.md).

**Test.** `IncompleteRangesTest`. `LostNodesSeedsTest` now also requires that no written key is "not found". On real processes the manual's procedure brought back all 59 rows of a lost range.

**Cost.** After such a loss no backup of the cluster succeeds until an operator has acted. The shard answers no `GET` on router threads meanwhile. A client of 0.7.0 does not know the refusal, and by reading reports an unknown outcome.

**Wrong guess.** `import` seemed to load only table files, which no check would meet. Small inputs are sent as `SET NX`.
