# closing-11: A second start of a snapshot window rejected good snapshots

**Found by** a model attacking the fix of [merged-2](merged-2.md), with which it was new. Two stops shared a window. The second start came 6 s after the first, while a server stalled for 2.5 s, and answered `volumes_consistent: false`.

**Cause.** The logged timer was the window's, and outlived the first start. So the second had only 1 s of its 5 s left.

**Fix.** Each start has its own timer.

**Test.** `VolumeOutcomeTest.secondStartOfAWindowHasItsOwnTimeout`.
