# sequel-1: After an interrupted discard, `restore` loaded the discarded backup

**Found by** a model attacking the fix of [procedures-4](procedures-4.md), with which it was new. `restore --discard` exited 75, and a plain `restore` then exited 0 with the older backup that the operator had given up.

**Cause.** Every unfinished restore counted as the one that the command repeats.

**Fix.** One that is being discarded does not. The command then exits 3, and names both ways on.

**What remains.** A plain `restore` also resumes an unfinished one that had named its backup, and says so. Telling them apart needs a field in the restore's record.

**Test.** `RepeatedRestoreTest.backupWhoseDiscardWasInterruptedIsNotResumedByDefault`.
