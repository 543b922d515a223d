# replies-1: an import with a differing row claimed rows that a rollback had removed (fixed in 0.8.0)

**Found by** a model [attacking the fix](../decisions/check-0.8-exit-codes.md) of [known-8](known-8.md), which it came with. No release has it.

**How it showed.** A server restarted on an old disk during an import into a range that has lost rows, and one row of the input differed from an existing one.
The import exited 3 with "every missing row was imported", although the rows from before the restart were gone. The manual then says to go on to `repair accept-loss`. Without a differing row, it exited 75 and named the rollback.

**Cause.** `RowImporter` reported the differing rows before its caller ran the [check of the shards' entries](outlive-1.md).

**Fix.** `RowImporter` runs that check itself, before either outcome. It costs one query for each shard before exit code 3.

**Test.** `ImportTest.differingRowIsReportedOnlyAfterTheFinalCheckHasPassed`.
