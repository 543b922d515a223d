# A full XFS disk was never repaired under a hold

**Found by** a model that recorded requests under faults.

**How it showed.** Another program filled a server's XFS disk. After 70 s, with a repair timeout of 10 s, no repair had begun.

**Cause.** The fix of [operator-11](operator-11.md) required 0 free bytes, and XFS refuses writes while it reports 20 KiB.

**Fix.** A disk counts as completely full with at most 1 MiB free, or 1/1,024 of its capacity if that is less.

**Cost.** None is known.

**Test.** `FullDiskTest.diskThatFillsAfterItsLastWriteIsRepairedUnderAHold`.
