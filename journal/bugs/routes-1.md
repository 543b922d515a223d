# routes-1: on a router that was short of memory, a half-closed pipeline undid later writes

It was a remainder of [known-2](known-2.md), and lost acknowledged writes.

**Found by** a model attacking the fix of [merged-1](merged-1.md). With `-Xmx384m` and 28 deep pipelines, another client sent 2 MB of `SET`s, half-closed, waited 20 to 350 ms, and wrote the same keys through another router.
A full close lost nothing, nor did a router without other pipelines.

**Cause.** Output counted as a proof until the router had not read for 250 ms, although a half-closed socket accepts it. All 32 traced false proofs came 29 to 247 ms into such a time.
The 250 ms were meant to spare connections that stop reading because their window of operations is full. But those read on as soon as a write needs a proof. Only a lack of memory keeps reading off then.

**Fix.** A connection that stops reading while a write waits for its proof counts as delayed by the router at once. Only its input can then give the proof, and `CloseSearch` gets it the memory.

| Build | Later writes that were undone |
|---|---|
| 0.7.0 | 49 to 83% |
| Before merged-1's fix, when many live writes failed | 3 to 4% |
| After it | 12 to 27%, up to 0.7 s after the half-close |
| An earlier attempt: output is no proof if reading is off at the end of the interval | 2%. It presumably missed the connections that read in turns. |
| The fix | 0 of 6,280 and 0 of 6,320; with 8 and 14 other pipelines, 0 of 6,480 and 0 of 6,440 |

**Cost.** On a router that uses over a quarter of its memory for connections, a conflicting write behind a backlog waits until its pipeline has been read to its end or for 8 MiB, and on loopback for 115 ms more.
The load of merged-1 had 1,020,711 successes and 4,119 errors, against 943,785 and 2,048 before, in one run each at a load of 35 to 135 on 32 cores.

**Tests.** `DelayedCloseTest.backlogThatTheRouterHasBrieflyNotReadIsNotConfirmed` and `backlogThatTheRouterReadsIntermittentlyIsNotConfirmed`.

`CloseDetectorTest.withheldBytesProveAClientWhoseInputCannotBeRead` required the proof that lost the writes. Two tests have its other assertions: `withheldBytesProveAStreamAsOfTheTimeBeforeTheProbe` and `pipelineThatMayNotReadAheadIsProvedByItsEmptySocket`.
`backlogInSlowStartIsNotConfirmedAfterReadingResumes` and `slowStreamIsNoProofAfterReadingHasStopped` need a connection that does not read. They now fill three quarters of the budget instead of one, with the same assertions.
