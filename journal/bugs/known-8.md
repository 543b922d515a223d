# known-8: the order of imports decides which rows of a lost range return

**Found by** a model that turned the project's recorded faults into tests.

**Open.**

**How it shows.** A range [has lost rows](../../docs/operating/disasters.md#ranges-that-lost-rows). The operator imports a backup's rows, and then the donor's saved rows, which are newer. The older values stay.

**Cause.** `import` keeps the rows that exist, because they may be writes from after the loss. A file of rows has no time or version, and the shard does not record which rows an import wrote.

**Proposed fix.** One command that loads a lost range from both sources. It compares the backup's cut with the donor's log, waits for the donor's files, and loads only the newer source where it covers the range.

**Smaller fixes that do not work.** These were reasoned through, and none was built.

| Idea | Why not |
|---|---|
| The shard records which rows an import wrote, and the second import replaces them or is refused | The right order also imports twice, with conflicts. Take two histories that differ only in whether the backup preceded the donor's disk, with the two values swapped. The files' contents and the recipient's state are the same, and the right answers differ. So no rule within `import` is right without a time for both files. |
| Always prefer the donor's files | The donor's survivor may have been down since before the backup. |
| Put a time into the files | Each line of an export is a row, so a header breaks the programs that read them, and an operator chooses the name. |

**The report's other parts,** by reading:

- Either source brings back rows that were deleted later. Those deletes were lost with the recipient's disks, so no import can repeat them.
- An import before the donor had saved all files missed rows silently. Since [known-12](known-12.md) such keys fail until `repair accept-loss`, and `import` can be repeated.

**Way out.** Import the newer source first.

**Test.** `IncompleteRangesTest.newerRowWinsAlthoughTheOlderSourceIsImportedFirst`, expected to fail: the read returns the older value. It sends the operations of a small import, and does not run the command.
