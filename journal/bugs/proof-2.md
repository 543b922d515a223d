# proof-2: a closed pipeline in slow start passed for a live stream

**Found by** a model testing [the second fix of marker-2](marker-2.md#the-second-fix), which had introduced the fault. No release has it. A router paused for 0.2 s, a client closed behind 3 MB, and another client wrote the same keys.
At round trips of 40 and 100 ms, 4 to 10 of its 10 acknowledged `SET`s were undone.

**Cause.** The ten checks of a fast stream overlapped, so they ended after three round trips and 110 ms. A sender in slow start leaves the socket empty between its flights, and needs eight round trips for 3 MB.

**Fix.** The proofs that infer from the timing of the input count only disjoint intervals again, as in 0.6.0. A slow stream now needs two, because a window that restarts after idling delivers only 101 kB in the first.
The oldest write no longer fails early to produce output.

| Option | Why not |
|---|---|
| Wait longer only while the input per round trip grows | A closed socket with a constant window, or on a slow link, does not grow either, and 0.6.0 covered many of those. |
| Ten round trips instead of thirty | The same. |
| Keep the early failure after 0.9 s | A half-closed socket accepts that output, and at 200 ms slow start takes longer. |

**Cost.** Much of marker-2's gain from a round trip of 30 ms. A slow stream without a probe waits one interval longer than in 0.6.0.

**Evidence.** The script undoes nothing at 10 to 130 ms. From 160 ms it undoes two or three writes, in 0.6.0 too. By reading, only the initial window of 14 kB has then arrived when the router resumes, so no poll sees a backlog, and the network delays the rest: [wire-1](wire-1.md).

The proofs by output still overlapped at first, which was [boot-1](boot-1.md).

**Tests.** `CloseDetectorTest.backlogInSlowStartIsNotConfirmed` sends 4 MiB at round trips of 5 to 300 ms, with two initial windows and two growth factors. `backlogInSlowStartIsNotConfirmedAfterReadingResumes`,
`backlogWithAConstantWindowIsNotConfirmed` and `firstProofByOutputTakesTwoIntervals` cover the rest. Each failed before the fix.
