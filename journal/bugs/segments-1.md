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

**What remains** is [wire-1](wire-1.md). The last row's cases were not traced. They are as frequent as before the proof, and presumably had intervals of less than 16 KiB, which count as quiet.
By reading, the proof still accepts a half-closed backlog of tiny writes on a link below 5 Mbit/s that loses nothing. Kernels before 5.4 have no such count, so only the first condition applies there.

**Cost.** A slow stream has the errors of [marker-2](marker-2.md) for 5 s after each lost or reordered segment, and for one timeout if its first write after a stall has a conflict and no byte is withheld.
The stream of resp-at-full-size still had no errors at 60 and 120 ms, with medians of 0.07 and 0.13 s.

**Wrong guess.** A path MTU of 1,280 that only the client knows should make every full segment look short. At 2 to 4 Mbit/s or 2% loss, such backlogs undid writes in only 2 of 40 trials.

**Tests.** `StalledStreamTest.slowBacklogOfTinyWritesIsNotConfirmedWithoutOutput`, `backlogOfTinyWritesOnALossyLinkIsNotProved` and `streamIsProvedOnceItsLastLossIsOld`.
