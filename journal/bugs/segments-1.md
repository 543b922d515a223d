# segments-1 and segments-2: a backlog of tiny writes passed for a slow stream

Both lost acknowledged writes, and came with the [proof by short segments](resp-at-full-size.md#fix). Their backlogs arrive below 10 Mbit/s, which the manual excludes, and 0.7.0 loses such writes too. But that proof had made it several times as likely.

**Found by** a model attacking that proof. A client with a send buffer of 2 MiB wrote 600 kB of `SET`s of 35 to 55 bytes to a stopped router, one at a time and in turn with another socket. It closed, and wrote the keys through another router.
A TUN device was its link. Without the stop, nothing was undone in segments-1.

**Cause.** Linux ends a buffer after 17 such writes, so every segment of the backlog is short. Packet loss keeps the congestion window small, so even a link of 100 Mbit/s delivers less than 5 Mbit/s.

**Fix.** The proof has two more conditions.

- The router has sent output since the backlog began, and the connection is still established. A fully closed socket would have answered with a reset.
- No segment has arrived out of order for 5 s, by the kernel's count. That also covers a half-close.

| Pipelines of 24 that undid later writes | segments-1: a full close; 60 ms; 0.4% loss, or 4 Mbit/s | segments-2: a half-close; 100 ms; 1% loss |
|---|---|---|
| Before the proof | 4 | 2 |
| With it | 11 | Not run |
| With the first condition | 0 | 13 |
| With both | 2 | 2 |

These are single runs, at a load of 130 to 320 on 32 cores.

**Cost.** A slow stream has the errors of [marker-2](marker-2.md) for 5 s after each lost or reordered segment, and for one timeout if its first write after a stall has a conflict and no byte is withheld.
The stream of resp-at-full-size still had no errors at 60 and 120 ms, with medians of 0.07 and 0.13 s.

**Wrong guess.** A path MTU of 1,280 that only the client knows should make every full segment look short. At 2 to 4 Mbit/s or 2% loss, such backlogs undid writes in only 2 of 40 trials.

**Tests.** `StalledStreamTest.slowBacklogOfTinyWritesIsNotConfirmedWithoutOutput`, `backlogOfTinyWritesOnALossyLinkIsNotProved` and `streamIsProvedOnceItsLastLossIsOld`.

## The second fix

Another model traced the remainder, with a build that logged each interval and proof. segments-2 undid writes in 7 of 72 trials, and exactly those seven connections had a proof. segments-1 undid nothing in 96, so its two cases stay untraced.

**Cause.** All seven had the proof by quiet intervals, which the first fix had left alone. Losses had shrunk the congestion window to a few short segments, so two consecutive intervals of 330 ms had less than 16 KiB each, as in 15,882 and 15,882 bytes.
The router had the evidence: each connection had received 67 to 159 segments out of order, the last within 5 s.

**Fix.** After a delay of the router and within 5 s of a loss, an interval is quiet only without any input, in order or not. The silence must last for an interval and 700 ms. That outlasts a retransmission timeout and its doubled successor.

| Option | Why not |
|---|---|
| No quiet interval counts for 5 s after a loss | A client that sends a pipeline and waits for its replies would get errors. Its next pipeline can lose a segment again, and so on for 8 MiB. |
| The same rule without a delay of the router | Every conflict of a large write on a lossy link would wait for 0.7 s or more, for a delay that is the network's. |

**Evidence.** With the fix and the same logging, each script undid nothing in 120 trials, at a load of about 200 on 32 cores.

**Cost.** After a stall, such a client's conflicting writes wait for 0.7 s and up to three intervals. From a round trip of about 110 ms they can therefore time out. Those of a stream that never pauses failed at any rate and round trip, until it had lost nothing for 5 s. [latest-1](latest-1.md) has since exempted slow streams.
The router reads the count only while it suspects a close, so an old loss counts as new when it is first seen.

**Tests.** `LossyBacklogTest`. Its eight cases of backlogs failed without the fix.

## What no router can tell

A half-closed backlog still passes in three cases. In each, a live client can send the same packets at the same times, and the half-closed socket acknowledges output as that client's does.

| The backlog | The live client with the same packets |
|---|---|
| Arrives without loss, with less than 16 KiB in an interval, or in short segments below 5 Mbit/s | Writes each segment just before it is sent. |
| Loses its last segments in flight, or the update of the receive window, so that nothing arrives out of order | Pauses, and waits for its replies. The receiver has no count of segments that never arrived. |
| Loses one segment three times in a row | Sends the same segments and loses the same one. Its earlier writes have arrived whole. |

In the first two the router has no evidence at all, so it could only refuse every conflicting write after a stall. In the third any longer silence only moves the number of losses, and soon exceeds a write's timeout.
That is [wire-1](wire-1.md), and `WATCH` covers it. [Later trials](latest-1.md) lost writes by short segments with BBR at a round trip of 100 ms, and by silence from 10% loss. Kernels before 5.4 do not count out-of-order segments, so only the condition on output applies there.
