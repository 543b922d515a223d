# marker-2: a steady stream of writes got no proof of its connection

**Found by** a model testing [those proofs](connection-proofs.md), which had introduced the fault. In a healthy cluster, a client sent 150 `SET`s of 20 kB a second beside another writer of its keys. Of 2,250, 70 failed, and the median took 1.1 s.

**Cause.** The socket never stayed empty, 8 MiB took longer than the write's 1.8 s, and no reply was withheld, because each had left before the next command arrived.

**Why one proof had to be weaker.** Without output, such a stream looks exactly like the backlog of a closed socket on a link of that speed. But the router answers only for the delay that it has caused itself; the link's is [wire-1](bug-wire-1.md).

**Fix.** An empty socket and less than 128 KiB in an interval is a proof, and so are ten checks that find it empty, unless the router has lagged for 250 ms. After such a lag only the other proofs count, until all input that it may have delayed has arrived.
A stream that has missed a proof then always has withheld bytes.

| Option | Why not |
|---|---|
| Accept 0.5 s of reading as a proof | A leader refuses an unconfirmed write sooner if others wait, and each retry needs a new proof. |
| Only the limit of 128 KiB | At 21 MB/s, 6 to 45 of 4,500 writes still failed. |
| Always withhold bytes behind a backlog | Every blocking write of 16 KiB would take 10 ms longer. |

**Cost.** The script has no error, and a median of 26 ms, against 3 ms in 0.5.0. On a link below about 300 Mbit/s, a lag under 250 ms now counts as the network's delay.
After a longer lag, a stream's first conflicting writes can still fail. On a machine with a load of 60, one of three runs at 21 to 40 MB/s had 19 errors, presumably for that reason.

**What remains is wider than that.** A second model saw errors without any stall, where 0.5.0 had none. With values of 100 to 200 kB on loopback, 1 to 5% of the writes failed in 4 of 11 rounds (stream-1).
With the first workload, 7% failed at a round trip of 40 ms and up to 26% at 80 ms (stream-2). By reading, the interval grows with the round trip while the byte limit and the lag threshold do not, and each retry needs a new proof.
No fix was tried, and the test's connection has no round trip, so it shows only the stall. The proofs stay, because without them a write is lost.

**Tests.** Those of streams in `CloseDetectorTest`.

**Expected to fail.** `CloseDetectorTest.streamAfterALagIsProvedBeforeItsFirstWriteExpires`.
