# orders-4: the prepared copy of an aborted job is served as complete

**Found by** a model testing the [recovery commands in any order](../decisions/check-0.8-recovery-orders.md).

**Trigger.** A recipient's replica dies with a prepared copy, before the commit. The job is aborted, the donor takes writes, and a second job moves the same range to the same shard. The recipient's other replicas are lost.
`recover --lost-nodes --accept-data-loss` then exits 0, and `status` names no range. On real processes, 191 of 191 moved keys had stale values, in one run with surviving coordinators and in one without.
The donor, which had acknowledged the writes, never failed. If the replica dies before the first job, the range is named.

**Cause.** `OwnershipRepair.shouldCommit` committed any prepared copy whose chunks the map assigned to the shard. Nothing showed that this attempt was the committed one.

**Which path is new.** With surviving coordinators, 0.7.0 does the same (one run). The path through `recover --coordinators` is new with 3c562b6e, which gives an unowned chunk to the shard that has a prepared copy of it.
The former code refused there (by reading, not run). A revert would remove only that path.

**Fix.** From cluster version 9, a correction lists the commits that its shard has missed, with their move ids. The shard commits a prepared copy only if its move is among them, and otherwise saves it as `staged-*` and names the range.
See [the decision](../decisions/missed-arrivals.md), which also has the costs. The ordinary loss of just the commit still needs no import.

**The same mistake elsewhere.** A shard kept its rows of a range that had left it and returned in the lost entries. And a committed copy of which one chunk had moved on was deleted whole, unsaved. It is now committed chunk by chunk.

**Test.** `AbortedPreparedCopyTest`, with surviving and with lost coordinators. Without the fix, all 11 rows that the donor wrote after the abort were stale. On real processes, both paths now name the range and refuse its 191 keys.

A first attempt at the test named the range, for a reason that was not found. This one drops the recipient's receipts until the survivor has applied the Prepare, and isolates the survivor during the abort and for 5 s more before its power is cut.
