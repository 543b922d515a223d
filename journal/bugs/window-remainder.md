# A slow router took a closed pipeline for a live stream

**Found by** a model testing [the proofs of a connection](../decisions/connection-proofs.md) under TLS. 0.6.2 has the fault. On loopback, a router paused for about 0.1 s, a client closed behind 1 MB, and wrote its 50 keys through another router.
In 6 of 120 trials, 13 to 31 acknowledged writes were undone. The JVM ran with its first compiler only, on a busy machine, so that decryption was slow.

**Cause.** A trace of the reads showed polls of 48, 48 and 10 KiB in turn, 2 to 20 ms apart: each receive window held 106 KiB. The short poll counted as an empty socket, and the router was slow enough to read less than 128 KiB in an interval.
Two such intervals are the proof of a slow stream, which assumes that the router keeps up. The same poll also ended the wait for a half-close.

Wrong guesses: a dropped segment, and the sender's persist timer. The kernel's counters were the same in the trials without a loss.

**Fix.** A poll that reads anything after a long poll counts as a part of the backlog. Only an empty poll, or a second short one, shows that the router keeps up. Then 240 trials with closes and half-closes undid nothing.

Checking two polls after each interval also gave 0 of 240. It delayed every check, and seven tests of the timing of proofs failed.

**Cost.** Two counters for each connection.

**Tests.** `CloseDetectorTest.backlogThatASlowRouterReadsIsNotConfirmed`.
