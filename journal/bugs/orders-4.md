# orders-4: the prepared copy of an aborted job is served as complete

**Open.** It was found after the product code was frozen for the release.

**Found by** a model testing the [recovery commands in any order](../decisions/check-0.8-recovery-orders.md).

**Trigger.** A recipient's replica dies with a prepared copy, before the commit. The job is aborted, the donor takes writes, and a second job moves the same range to the same shard. The recipient's other replicas are lost.
`recover --lost-nodes --accept-data-loss` then exits 0, and `status` names no range. On real processes, 191 of 191 moved keys had stale values, in one run with surviving coordinators and in one without.
The donor, which had acknowledged the writes, never failed. If the replica dies before the first job, the range is named.

**Cause.** `OwnershipRepair.shouldCommit` commits any prepared copy whose chunks the map assigns to the shard. Nothing shows that this attempt was the committed one.

**Which path is new.** With surviving coordinators, 0.7.0 does the same (one run). The path through `recover --coordinators` is new with 3c562b6e, which gives an unowned chunk to the shard that has a prepared copy of it.
The former code refused there (by reading, not run). A revert would remove only that path.

**Fix left to try.** Commit the copy only if the correction proves that its move id has committed. Otherwise save it as `staged-*`, and name the range.
Without such a proof, the ordinary loss of just the commit would need an import too. It changes how a correction is applied, so it needs the model and a cluster version gate.

**Test.** `AbortedPreparedCopyTest.survivorServesNoRowsFromThePreparedCopyOfAnAbortedJob`, which is expected to fail: all 11 rows that the donor wrote after the abort are stale, and none is refused.
In the control beside it, the replica has no copy, and those rows are refused. Both have surviving coordinators, so the new path has no test.

A first attempt in the simulator named the range, for a reason that was not found. This test drops the recipient's receipts until the survivor has applied the Prepare, and isolates the survivor during the abort and for 5 s more before its power is cut.
