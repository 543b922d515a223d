# known-8: the order of imports decided silently which rows of a lost range returned (fixed in 0.8.0)

**Found by** a model that turned the project's recorded faults into tests.

**How it showed.** A range [has lost rows](../../docs/operating/disasters.md#ranges-that-lost-rows). The operator imported a backup's rows, and then the donor's saved rows, which were newer. The older values stayed.
The second import exited 0, and printed the same count of skipped rows as the repetition of an import does.

**Cause.** `import` keeps the rows that exist, because they may be writes from after the loss. A file of rows has no time or version, and the shard does not record which rows an import wrote.

**No rule can pick the right value.** Take two histories that differ only in whether the backup preceded the donor's disk, with the two values swapped. The files' contents and the recipient's state are the same, and the right answers differ.
So the choice is between a wrong answer and an error.

**Fix.** The shard already refuses an import's first attempt in such a range, so the client knows which skipped rows lie there. `RowImporter` reads each of them. If a value differs, the import writes all missing rows, and then exits 3 with the count, the first key and the two ways on.
A load job only counts the rows that it keeps, so without `--overwrite` no job is used while `status` names a lost range. If a loss is reported only during a job that has skipped rows, the import exits 75, and its repetition compares them. No protocol or format has changed.

| Other idea | Why not |
|---|---|
| The shard records which rows an import wrote | It would spare only the error for users' writes, and needs a new stored format. |
| Always prefer the donor's files | The donor's survivor may have been down since before the backup. |
| Put a time into the files | Each line of an export is a row, so a header breaks the programs that read them, and an operator chooses the name. |
| One command that loads a range from both sources, by their times | It would need no decision of the operator, but is a new feature. |

**Cost.** The right order also exits 3 if the sources differ, and so does an import after a user has rewritten one of its keys. Each skipped row of a lost range takes one more read. A large import is slower while any range has lost rows.

**What is left.**

- Below cluster version 9, and after `repair accept-loss`, a shard does not mark the range, so an import there only counts the skipped rows.
- `--overwrite` also replaces users' writes since the loss. The message says so.
- Either source brings back rows that were deleted later. Those deletes were lost with the recipient's disks, so no import can repeat them.

**Tests.** `LostRangeCommandsTest` runs the command with a small and a large input; both exited 0 without the fix. `IncompleteRangesTest.importerLearnsWhichSkippedRowsLieInTheLostRange` replaces the expected failure, which asked for the rule that cannot exist.
