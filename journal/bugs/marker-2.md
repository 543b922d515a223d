# marker-2: a steady stream of writes got no proof of its connection

**Found by** a model testing [those proofs](../decisions/connection-proofs.md), which had introduced the fault. In a healthy cluster, a client sent 150 `SET`s of 20 kB a second beside another writer of its keys. Of 2,250, 70 failed, and the median took 1.1 s.

**Cause.** The socket never stayed empty, 8 MiB took longer than the write's 1.8 s, and no reply was withheld, because each had left before the next command arrived.

**Why one proof had to be weaker.** Without output, such a stream looks exactly like the backlog of a closed socket on a link of that speed. But the router answers only for the delay that it has caused itself; the link's is [wire-1](wire-1.md).

**Fix.** An empty socket and less than 128 KiB in an interval is a proof, and so are ten checks that find it empty, unless the router has lagged for 250 ms. After such a lag only the other proofs count, until all input that it may have delayed has arrived.
A stream that has missed a proof then always has withheld bytes.

| Option | Why not |
|---|---|
| Accept 0.5 s of reading as a proof | A leader refuses an unconfirmed write sooner if others wait, and each retry needs a new proof. |
| Only the limit of 128 KiB | At 21 MB/s, 6 to 45 of 4,500 writes still failed. |
| Always withhold bytes behind a backlog | Every blocking write of 16 KiB would take 10 ms longer. |

**Cost.** The script has no error, and a median of 26 ms, against 3 ms in 0.5.0. On a link below about 300 Mbit/s, a lag under 250 ms now counts as the network's delay.
After a longer lag, a stream's first conflicting writes can still fail. On a machine with a load of 60, one of three runs at 21 to 40 MB/s had 19 errors, presumably for that reason.

## The second fix

A second model saw errors without any stall, where 0.5.0 had none: 1 to 5% of the writes with values of 100 to 200 kB on loopback (stream-1), 7% at a round trip of 40 ms, and up to 26% at 80 ms (stream-2).

**Cause.** A proof took longer than anything waited for it.

- One check ran at a time, so ten checks took thirty round trips. From 80 ms, the gap between two checks counted as a lag.
- The leader gave a first attempt 40 ms. Each retry lost its position, and so needed a new proof.
- The router took the silence of a leader that waited for its confirmation for a failure. That made the outcome `UNKNOWN`.

**Fix.** An attempt tells the leader how long its proof may take. It has no timeout while it waits for one, and without a confirmation its failure is definite.
A stream keeps withheld bytes from its first proof on, so it has a probe after a stall.

At first, the ten checks overlapped too, and a stream without a probe failed its oldest write after 0.9 s, to have output. No write of the workload below then failed at up to 300 ms. But that [lost writes](proof-2.md), so both were withdrawn. So were [overlapping proofs by output](boot-1.md), with which the figures below were measured.

| Option | Why not |
|---|---|
| Let one proof serve the retries | A refusal lets other writes pass, and they may have begun after that proof. |
| Scale the 128 KiB with the interval | It accepts more closed backlogs, and saves only 90 ms. |
| Give every such attempt the leader's longest wait, 640 ms | Built first. At 250 ms, 379 of 900 writes failed, and a closed client on a LAN would block its key for longer than needed. |
| No deadline while a write waits for its proof | The 1.8 s are all that protects a client that times out without closing. |
| After a stall, accept a second of keeping up | A closed socket on a link below 33 Mbit/s looks the same, so it would trade an error for a lost write. |
| Withhold bytes from every fast connection | Each reply of an uncontended stream would wait for the next. |

**Evidence.** 900 writes of 20 kB, 150 a second, beside a second writer of their keys, which had no errors. One run each, on a loaded machine.

| Round trip | 0 | 10 ms | 20 ms | 40 ms | 80 ms | 150 ms | 300 ms |
|---|---|---|---|---|---|---|---|
| Errors | 0 | 0 | 0 | 81 | 0 | 0 | 412 |
| Median | 33 ms | 95 ms | 0.15 s | 0.27 s | 0.50 s | 0.95 s | 2.0 s |
| The second writer's median | 8 ms | 7 ms | 35 ms | 0.18 s | 0.32 s | 0.63 s | 15 ms |

The medians of 0.6.0 were 0.53 s at 40 ms and 1.53 s at 80 ms. By reading, a round has no errors from 40 ms only if the router happens to have a reply to withhold before the first conflict.

**Cost.** The other writers of a key wait for the proof, or for up to 220 ms and 36 round trips, at most 1.2 s, if the client has closed or its router has died.

**What remains.** Until there is output, a stream cannot be told from a closed socket on a link of that speed. Without a probe, its first conflicting writes therefore fail after a stall, and from a round trip of about 30 ms, where ten intervals exceed the leader's limit.
At 300 ms, two intervals exceed a write's timeout, so probes do not suffice either.
With a stall of 0.4 s before the first conflict, 208 and 209 of 750 writes failed at 150 ms, and none at 100 and 120 ms (proof-3).
The round trip is the kernel's estimate, which includes a client's delayed acknowledgements. At about 20 writes of 60 to 100 kB a second it reached 21 ms on loopback, and 5 of 8 rounds had errors (socket-2, found by a model testing the clients).
The minimum of the estimates would avoid that, but would shorten the proofs on a link whose delay grows, and shorter proofs have twice lost writes. It was not tried.

**Tests.** Those of streams in `CloseDetectorTest`, and `AbandonedWriteTest.writeBesideAConstantWriterOfItsKeyNeedsOneProof` and `writeThatGetsNoProofFailsDefinitely`.

## The third fix

- Withholding bytes from every stream over a long round trip, and an acknowledged probe as a proof, both lowered the errors. Both [lost writes behind a half-close](half-close-proofs.md), and were withdrawn.
- Errors were `UNKNOWN` when a confirmed write waited behind expired ones, or was confirmed at its deadline. The router now withdraws the former, and confirms nothing in a write's last 100 ms.

**Still open.** A stream that has no withheld byte delivers the same packets as a closed socket with a backlog. The router must refuse the second, so after a stall, or at the first conflict of a stream over a long round trip, it refuses the first too.
That error is definite, and its reply is the probe for later writes. Failing the first write early would shorten the errors, but [lets a half-close through](proof-2.md). A transaction with `WATCH` needs no proof.

With the withdrawn changes and the first write of the connection contended, two runs of 900 writes had 0 and 0 errors at a round trip of 10 ms, 36 and 48 at 40 ms, 0 and 139 at 80 ms, and 101 and 0 at 150 ms. All were `UNAVAILABLE`.
One run of 0.6.2 had 98 at 80 ms, some of them `UNKNOWN`, and none at the others. The count depends on whether the first write meets a conflict, and this fix does not lower it.

The argument is no proof that every design fails: a router that took a half-close for a live client could use every probe. So the bug stays a known issue.

**Tests.** `CloseDetectorTest.streamIsProvedBeforeItsFirstWriteExpires` is expected to fail;
`AbandonedWriteTest.writeThatEndsWithoutAProofDelaysNoOtherWrite` and `writeWhoseProofComesJustBeforeItsDeadlineFailsDefinitely`.

## No design avoids both the error and the lost write

This replaces the last paragraph's doubt, for a router that counts a half-close as giving up. Let S be what a client's kernel can hold unsent, for which the router assumes 8 MiB, and T a write's timeout, 1.8 s.
Take any stream of plain writes at a rate r below S / T, which is 4.6 MB/s, and its first write w that the router reads after a stall. Another router has acknowledged a write x of the same key during the stall.

| Run | The client | The only right outcomes |
|---|---|---|
| A | Sends w after x has returned, and streams on at the rate r. | w takes effect after x, or fails. |
| B | Sends w and S more bytes into its socket, half-closes, and only then writes x. Its link delivers the backlog at the rate r. | w does not take effect after x. |

1. **The cluster sees the same in both runs, for S / r > T.** Choose the same bytes and arrival times. The FIN of B lies behind the backlog. No output tells the runs apart, whether a reply, a withheld byte or a keepalive, because a half-closed socket acknowledges it
   as an open one does. RESP has no output to which a stock client must respond. Receive timestamps do not help, since w can lie beyond the receive window, which the stall has closed.
2. **So by time T it has done the same in both.** If it has applied w after x, it has undone an acknowledged write in B. If it has answered OK and ordered w before x, it has lost an acknowledged write in A.
3. **It cannot apply w later.** A client that has timed out at 2 s without closing sends the same packets again, and may have written the key elsewhere. That client has an error by then in any case.

So w must fail in A, and so must each later conflicting write that can have been in that backlog. With a long round trip in place of the stall, the argument is the same: B's backlog then arrives at one window for each round trip.

**What it does not show.**

- It is a choice between two faults. The router already accepts the lost write of B if it has not stalled and the round trip is short, if it has a byte to withhold, or if an interval delivers less than 16 KiB. The manual says so. Removing marker-2 would accept it in the remaining cases, in which the three attempts lost writes.
- It says nothing about a stream faster than 4.6 MB/s. The router's bound on the receive buffer, and the leader's limit on its wait, may fail more of its writes than any design must.

`CloseDetectorTest.halfClosedBacklogThatArrivesAsASlowStreamIsNotConfirmed` is run B, with the 4 MB that Linux allows by default. It delivers 2 kB each millisecond. With the same rate in bursts 5 or 10 ms apart, the writes after a stall were confirmed:
one interval then has less than 16 KiB, which counts as the network's delay.

[known-2](known-2.md) has since chosen the error wherever the router has caused the delay, also with a byte to withhold or with less than 16 KiB in an interval.

A stream below 5 Mbit/s that arrives in short segments [now has a proof](resp-at-full-size.md#fix) at any round trip. Run B is then one on a link slower than the router supports, and Linux does not segment most backlogs in that way.
