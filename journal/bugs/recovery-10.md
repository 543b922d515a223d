# recovery-10: `salvage` exited 0 for a shard that had lost a range

**Found by** a model testing disaster recovery.

**How it showed.** After `recover --lost-nodes` had lost a move, every run of `salvage` exited 0, and the files lacked 53 of 2,000 rows.

**Cause.** A salvage page did not carry the shard's incomplete positions. See [known-12](known-12.md).

**Fix.** Each page names the incomplete parts of its extent, also of staged rows. `salvage` saves the rows that exist, lists those parts as `lost`, and exits 3.

**Tests.** `SalvageTest.incompleteRangeIsLostAlthoughItsRowsAreSaved` and `IncompleteRangesTest.scansAndBackupsFailAndSalvageNamesTheRange`.

**Cost.** None.

The finder's script waited for `health`, which now fails until the loss is accepted. A copy without that wait passes.
