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
arrives faster than about 260 Mbit/s, for up to 8 MiB. That covers more than 0.6.2 did.

| Option | Why not |
|---|---|
| Accept the acknowledgment only at a command's boundary | A burst can end there, so it is only probable. |
| Accept it only while little input is unanswered | A contended key in the middle of a backlog meets that condition. |
| Call a half-close a limit | Proxies turn a close into one, and the protection was not to become narrower. |

**Cost.** Pipelined writers of shared keys are as slow as in 0.6.2, and [marker-2](marker-2.md) stays open. One connection that sends 40 MB/s to a contended key has a median of about 0.7 s, against 40 ms in 0.6.2.
At a load of 180 both took up to 1.3 s. No run had an error.

## The two remaining losses

They were on a busy machine. One interval below 260 Mbit/s completes a proof, and two things can cause one at 400 Mbit/s.

**The router stalls.** Its receive window closes, so the interval delivers less than the link could. That is the router's own delay, and so a bug. The proof of a fast stream had it too: its ten intervals passed while the window was closed.
A unit test with stalls of 5 to 30 ms between bursts confirmed the write in all five cases. Both proofs now count the milliseconds in which the router polled, with a timer of 1 ms that runs only while a proof is needed.

| Option | Why not |
|---|---|
| The average rate since the proof began | A long stall lowers it too. |
| Stretch each interval until it has 10 ms of polling | Every proof of a busy router would take several times as long, also those of slow streams, and outlast the leader's wait. |
| Also require an empty socket at a command's boundary | A bulk loader on a slow link never shows one, and would get errors during every move. |

The cost is on a router whose turns take several milliseconds: a contended stream of a few MB/s then waits for 8 MiB, as one of 33 MB/s did before.

**The sender or the link stalls.** That is the limit of [wire-1](wire-1.md). Take the packets up to the moment of the proof, and let a live client send exactly those, at the same times. The router must run its write in bounded time, and nothing
tells the two apart: a half-closed socket acknowledges output, and its FIN has not left. Any bound only moves the rate below which this happens.

**On real processes** the losses did not recur, so it is not known which of the two they were. Before the fix, on a quiet machine, 400 Mbit/s undid nothing in 60 trials, nor in 120 with `SIGSTOP`s of 3 to 20 ms during the backlog.
At 100 Mbit/s, which is the stated limit, 5 of 5 did.

**Tests.** `CloseDetectorTest.pacedBacklogIsNotConfirmedByAProbe`, `pacedBacklogIsNotConfirmedWhenTheRouterStallsBetweenItsBursts` and `backlogThatFollowsAStreamAndALagIsNotConfirmed`.
