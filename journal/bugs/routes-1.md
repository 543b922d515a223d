# routes-1: on a router that is short of memory, a half-closed pipeline undoes later writes

**Open.** It is a remainder of [known-2](known-2.md), and loses acknowledged writes.

**Found by** a model attacking the fix of [merged-1](merged-1.md). With `-Xmx384m` and 28 deep pipelines, another client sent 2 MB of `SET`s, half-closed, waited 20 to 350 ms, and wrote the same keys through another router.

| Build | Later writes that were undone |
|---|---|
| 0.7.0 | 49 to 83% |
| Before merged-1's fix, when many live writes failed | 3 to 4% |
| Now | 12 to 15%, up to 0.7 s after the half-close |

A full close lost none, nor did a router without other pipelines.

**Cause.** `CloseDetector.isComplete` accepts output as a proof until the router has not read for 250 ms. All 32 traced false proofs came 29 to 247 ms into such a time, although the socket had not been empty for up to 1.7 s.

**Attempt.** Refusing output as a proof while reading is off cut the loss to 2% at equal throughput. It fails `withheldBytesProveAClientWhoseInputCannotBeRead`, and was not kept.

**Fix left to try.** That rule, and counting any unread time under memory pressure as the router's own delay, so that `CloseSearch` gives the proof. It must be timed against merged-1 and [resp-at-full-size](resp-at-full-size.md), which the stricter proofs caused.

**Test.** `DelayedCloseTest.backlogThatTheRouterHasBrieflyNotReadIsNotConfirmed`, which is expected to fail.
