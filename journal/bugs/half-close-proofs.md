# Two cheaper proofs undid writes behind a half-close

**Found by** a model testing [the cheap proofs](../decisions/cheap-connection-proofs.md), which had introduced the fault. No release has it. A router is paused while it withholds bytes of a reply. Its client sends a backlog, half-closes,
and writes the same keys through another router. `SO_MAX_PACING_RATE` gives the client the rate of a link.

| Trials that undid a write | 0.6.2 | Cheap proofs | Both withdrawn | And the wait below |
|---|---|---|---|---|
| Three values of 1 MiB at 1 Gbit/s | 1 of 36 | 11 of 12 | 4 of 24 | 0 of 24 |
| The same at 400 Mbit/s | 31 of 36 | 12 of 12 | 20 of 24 | 2 of 24 |
| A stream, then 2 MB at 30 Mbit/s and a round trip of 40 ms | 0 of 30 | 3 of 30 | 0 of 30 | Not run |

**Cause.** A half-closed socket accepts output. Only the length of a proof covered it.

- An acknowledged probe was a proof if less than 1,000 bytes arrived meanwhile. That took as little as 0.1 ms, which fits between two bursts of a paced backlog.
- The router withheld bytes from every stream over a long round trip. That gave a proof by output to backlogs that 0.6.2 had refused.

The unit tests missed the first because their fake socket always reported unsent output, which turned the new proof off. With a fake that acknowledges at once, `firstProofByOutputTakesTwoIntervals` of 0.6.2 failed.

**Fix.** Both are withdrawn. The 4 of 24 that remained are presumably due to a first attempt that now waits at its leader, so that its proof begins sooner. A proof by output therefore also waits while input
arrives faster than about 260 Mbit/s, for up to 8 MiB. That covers more than 0.6.2 did. The two losses at 400 Mbit/s were on a busier machine than a run without the bound of 8 MiB, which had none; their cause was not traced.

| Option | Why not |
|---|---|
| Accept the acknowledgment only at a command's boundary | A burst can end there, so it is only probable. |
| Accept it only while little input is unanswered | A contended key in the middle of a backlog meets that condition. |
| Call a half-close a limit | Proxies turn a close into one, and the protection was not to become narrower. |

**Cost.** Pipelined writers of shared keys are as slow as in 0.6.2, and [marker-2](marker-2.md) stays open. One connection that sends 40 MB/s to a contended key has a median of about 0.7 s, against 40 ms in 0.6.2.
At a load of 180 both took up to 1.3 s. No run had an error.

**Tests.** `CloseDetectorTest.pacedBacklogIsNotConfirmedByAProbe` and `backlogThatFollowsAStreamAndALagIsNotConfirmed`.
