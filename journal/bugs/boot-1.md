# boot-1: half-closed streams undid later writes more often than in 0.6.0

**Found by** a model testing [the fix of proof-2](proof-2.md). No release has the fault. A client streamed `SET`s beside another writer, and half-closed while its router was paused.
Of 39 such connections 15 undid an acknowledged write, against 5 of 42 in 0.6.0. That remainder is [wire-2](wire-2.md).

**Cause.** A half-closed socket accepts output, so a proof by output is refused while the last poll shows a backlog. Overlapping intervals made that check every 10 ms, and so found a gap between two flights.

**Fix.** No intervals overlap any more. In one run of the same seed, 3 of 39 connections undid a write.

**Cost.** A stream's contended writes wait longer: the median was 0.59 s at a round trip of 40 ms instead of 0.27, and 0.79 s at 80 ms instead of 0.50. Each is one run on a loaded machine.

**Wrong guess.** The first test counted the proofs of a stream, and passed without the fix: each probe follows the previous proof, so they were already an interval apart.

**Test.** `CloseDetectorTest.streamWithProbesIsProvedOnlyAtTheEndOfAnInterval`.
