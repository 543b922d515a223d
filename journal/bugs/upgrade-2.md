# upgrade-2: a copy that 0.5.0 began resumed across a restore of volumes

- **Found by** a model testing upgrades.
- **How it showed.** Volumes of 0.5.0 were restored under 0.6.0, with the recipient's later than the donor's. After the reshard, 141 rows were missing and 141 had values of the discarded history, as in [moves-4](moves-4.md).
- **Cause.** Neither the old cursor nor the old copy names a last change, and the two absent values compared equal.
- **Fix.** A cursor that holds rows and names no change is never resumed. Old log entries are applied as before.
- **The same gap in delete records,** by reading. A dropped copy discards those of the versions that it has stored, and an old copy stored none. A record of the discarded history could then delete a live row in an incremental backup.
  Such a copy now discards every version in its chunks. `RowVersionsTest.droppedCopyLeavesNoDeleteRecord` covers it.
- **Cost.** Every copy that is in flight at the upgrade begins again.
- **Test.** `ShardHistoryTest.copyOfAnEarlierReleaseResumesOnlyAtAnEmptyCursor`. It replaces a test that expected such a copy to resume until its chunks changed.
