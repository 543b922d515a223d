# latest-1: after one stall, a slow live stream on a lossy link keeps failing

**Open.** It gives errors and delay, and loses no write. It is the cost of the last fix of [segments-2](segments-1.md), and so a regression from 0.7.0.

**Found by** a model [attacking that fix](../decisions/check-0.8-late-fixes.md). One connection sent 100 `SET`s a second to 20 contended keys without waiting, and its router stopped once for 1.6 s.
At 1% loss, 224 and 271 writes failed, and replies were up to 22 s late. At 0.1%, 0 to 114 failed. 0.7.0, the parent commit and clients that wait for replies had no error.

**Cause.** Within 5 s of an out-of-order segment, `CloseDetector.addQuietInterval` accepts only complete silence. The doubt otherwise ends after 8 MiB, which takes this stream 6 minutes.

**Why the fix stays.** Without it, a half-closed backlog on such a link undid later writes in 7 of 72 trials.

**Fix left to try.** A backlog delivers at least one full segment in each round trip without a loss, so intervals with less could still count. It was not built.

**Test.** `LossyBacklogTest.slowLiveStreamIsProvedBeforeItsTimeout`, which is expected to fail.
