# operator-11: a disk that filled gradually under a hold was never repaired

**Found by** a model testing the operator's procedures. After 120 s with no free byte, three shards still had no spare replica.

**Cause.** A full disk was noticed only through a write that hung. Leaders stop sending entries below half of the reserve, so the server never wrote again.

**Fix.** A server also reports itself as stalled while its disk has no free byte.

**Cost.** None is known. A disk that is only nearly full still waits for the end of the hold, as the manual says.

**Test.** `FullDiskTest.diskThatFillsAfterItsLastWriteIsRepairedUnderAHold`.
