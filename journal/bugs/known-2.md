# known-2: after a stall of its router, an abandoned write undid a later one

**Found by** a model that tested the project's recorded limits on real processes. A router was paused for a second while a client closed behind a backlog on a link of 10 or 100 Mbit/s, and wrote the same keys elsewhere.
The old values came back in up to 16 of 16 trials after a half-close, and in 6 of 16 at 10 Mbit/s after a full close.

**Cause.** Two proofs ignored that the router had delayed the close. Output counted, although a half-closed socket accepts it. And an interval of 10 ms with less than 16 KiB counted as an empty socket, although a link of 10 Mbit/s delivers only 12.5 kB in it.

**Fix.** [marker-2](marker-2.md#no-design-avoids-both-the-error-and-the-lost-write) shows that a router must either fail a live stream's writes here or lose a write. It now fails them. Until the input has passed every close that the router may have delayed,
output is no proof, and a quiet socket is one only below half of the slowest supported link's rate.

The same delay arises without a stall, when a connection does not read because its shard is unavailable. So 250 ms without reading, summed since the socket was last empty, count too.

| Option | Why not |
|---|---|
| Use the existing `laggedCloseOffset` | Every round trip from 80 ms sets it, so distant streams would never get a proof. Their delay is the network's. |
| Require an interval without any byte | A busy connection with small commands never has one, and its conflicting writes would fail for minutes. And a paced sender of 64 KiB segments is silent for 52 ms at 10 Mbit/s, so the router takes the segment size from the kernel. |
| Accept output while a connection has no memory to read on | This was the first fix, because each failed write stops its reading for 1.8 s, which is a new delay. But a half-close behind that input stayed hidden, and its writes could undo later ones. |

**Cost.** After such a delay, the conflicting writes of a stream between 0.6 and about 8 MB/s fail as `UNAVAILABLE` until it has delivered 8 MiB and the receive buffer: by calculation 2 to 20 s. After a failover or a move every write counts as conflicting.
That calculation missed the round trip: at 46 ms, 110 kB/s sufficed, until [slow streams got a proof](resp-at-full-size.md).
Before, a stream with a byte to withhold had no errors. On loopback, the proof for a client that waits for its replies takes 115 ms instead of 10 ms, in the second after a stall.

The last option's rejection costs most. By calculation, the conflicting writes of a deep pipeline on a router that uses a quarter of its memory fail, one window per timeout, until it pauses or the memory is free, which can take minutes. A test then showed that it needs no failover, and [merged-1](merged-1.md) has the fix.
Two models kept the exemption for that reason. It was removed because an error can be retried, and a lost write cannot. `DelayedCloseTest.backlogThatTheRouterHasNoMemoryToReadIsNotConfirmed` failed with it.

**Tests.** `DelayedCloseTest`. Two tests of `CloseDetectorTest` relied on the proof that lost writes. `streamThatNeededAProofBeforeALagLosesNoWrite` now requires that no such write runs, and keeps its old assertion as an expected failure of marker-2.
`streamThatHasMissedAProofKeepsAProbeUntilItEnds` first streams past the delayed close, and has the same assertions.

On real processes, 0 of 16 trials undid a write after a half-close, and 0 of 16 after a full close.
