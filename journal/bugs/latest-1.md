# latest-1: after one stall, a slow live stream on a lossy link kept failing

It gave errors and delay, and lost no write. It came with the last fix of [segments-2](segments-1.md#the-second-fix), so no release has it.

**Found by** a model [attacking that fix](../decisions/check-0.8-late-fixes.md). One connection sent 100 `SET`s a second to 20 contended keys without waiting, and its router stopped once for 1.6 s.
At 1% loss, 224 and 271 writes failed, and replies were up to 22 s late. At 0.1%, 0 to 114 failed. 0.7.0 and clients that wait for replies had no error.

**Cause.** Within 5 s of an out-of-order segment, `CloseDetector.addQuietInterval` accepted only complete silence. The doubt otherwise ends after 8 MiB, which takes this stream 6 minutes.

**Fix.** Input now counts too, if 32 polls have read some since the last loss, and each of their intervals had less than 4,344 bytes. That is one full segment in each round trip.
Each poll has read at least one segment. Even CUBIC adds half a segment to its window in each round trip, so 32 segments without a loss raise a backlog's window from one to about six.
It then exceeds the limit, even in the segments of about 500 bytes that tiny `SET`s fill.

| Option | Why not |
|---|---|
| Only the limit on bytes | It was the first idea. But a backlog is that slow for a few round trips after a timeout, and for longer if losses repeat. With 4 polls in place of 32, five cases of backlogs in the tests had a proof. |
| Require 700 ms without a loss, as for silence | By calculation, a stream with one loss a second finds no such gap within a write's timeout after 11% of the stalls, and after 37% at a round trip of 40 ms. |
| Require four intervals | By reasoning, delayed acknowledgments let a backlog fill four after one retransmission timeout. |

**Evidence.** On real processes, at a load of 80 to 550 on 32 cores. The first row has 12 streams and about 39,000 writes in each run.

| Check | Before | After |
|---|---|---|
| Failed writes in a run | 812; and 2,316 in a run that had errors before the stall too | 0 in five runs; 1, 3 and 261 in the others |
| The latest reply | 20.3 s | 3.7 s |
| segments-1: pipelines that undid a write | Not run | 0 of 96 |
| segments-2 | Not run | 0 of 240 |
| known-2, with a half-close and a full close | Not run | 0 of 32 |
| Half-closed backlogs at 2 to 20% loss and 2 to 100 ms | 5 of 80 | 12 of 144 |
| The same with BBR, at 0.2 to 5% loss | 6 of 256 | 2 of 128 |

The run with 261 errors had a load of 240, and its streams without loss had some too. 188 were of two streams at 40 ms, and none came later than 6 s after the stall began.
A build with neither limit undid writes in only 1 of 72 trials of segments-2, against 7 of 72 when that bug was traced, so those zeros alone are weak evidence.

With the fix, the last two rows and 48 trials of segments-2 therefore logged every proof by quiet intervals. **None came from the new rule,** and the nearest backlog had 11 of the 32 polls.
The writes were undone after the older proofs, in two of the [cases that no router can tell](segments-1.md#what-no-router-can-tell): by silence at 10 and 20% loss, and by short segments before any loss with BBR at 100 ms.

**What remains.** After a stall, a stream on a lossy link still fails if it exceeds 4,344 bytes in an interval, which is 270 kB/s at a round trip of 2 ms and 33 kB/s at 40 ms.
So does one that delivers no 32 segments without a loss within a write's timeout, until it has. Backlogs arrive like that too, so both belong to [marker-2](marker-2.md). 0.7.0 accepted the slower of those streams, and those backlogs.

**Tests.** `LossyBacklogTest.slowLiveStreamIsProvedBeforeItsTimeout` fails if only silence counts. `backlogWhoseCongestionWindowGrowsAfterEachTimeoutIsNotProved` fails without either limit,
and `backlogWhoseLossesKeepItsCongestionWindowAtTwoSegmentsIsNotProved` without that on polls.
