# wire-2: a large abandoned pipeline undid later writes

**Found by** a model testing the clients, as api-2, and again by a model testing the wire protocols. A client sent 1,000 `SET`s of 1 kB to a paused router, timed out, closed, and
wrote the keys through another. After the pause, 80 to 202 of those writes were undone. One value of 300 kB and a pause of 0.3 s sufficed too.

**Cause.** The FIN waits in the client's kernel, behind bytes that the receive window does not admit. The router started and confirmed the first commands before any poll could show the close.

**Fix.** `ReadAhead` reads a backlog to its end before its writes go on. Two facts bound the work:

- A closed socket holds no more than its send buffer. With Linux's defaults at most 10 MiB lie between the router and the FIN, so a client that has sent 16 MiB since the stall was open after it.
- A closed socket answers any output with a reset, and a close with unread output is a reset too. So a close stays hidden only while the router neither reads nor replies.

That happens in two ways. If a shard keeps the connection waiting, the router now reads on. If the event loop stalled, the close may be older than writes through other routers. So the first poll that
shows a backlog suspends the connection's writes, before the router adopts any logical time from after the stall. No attempt or confirmation is sent until the drain ends. If it ends with a close, the writes are
cancelled, or [abandoned](../decisions/abandoned-writes.md) as of the stall. Otherwise they go on as those of a waiting client.

| Option | Why not |
|---|---|
| Run a connection's writes as abandoned once one poll has read 16 KiB | Built first. A live pipeline of 4,000 `SET`s, beside another writer of its keys and without any fault, got 935 `UNAVAILABLE`s. |
| Drain before every confirmation, without detecting stalls | It needs no clock, but each conflict of a streaming client would buffer another 16 MiB. |
| Probe with the first byte of the next reply | That byte depends on the result. |
| Reset every connection with a backlog after a pause | Live pipelines would fail. It remains as the fallback when a drain cannot finish. |

**Wrong guess.** The first attempt concluded that seeing the FIN needs unbounded memory. That holds for every confirmation, but not for one drain after a stall.

**What it rests on.** Unlike a close that has arrived, this case uses the router's clock: a stall under 75 ms is not detected, and a socket that stays empty for three round trips and 10 ms counts as open. A longer delay of
the remaining bytes is [wire-1](wire-1.md). Without memory for the drain, only pauses of 1.5 s or more are covered. The manual has these conditions.

**Evidence.** The script of its report passes, also with `--large` and `--tls`. One run of each variant on a busy machine, with TLS:

| Abandoned, and the pause | Undone before | After |
|---|---|---|
| 1,000 values of 1 kB, 0.1 s | 47 | 0 |
| 10 of 100 kB, 0.3 s | 9 | 0 |
| 20,000 of 20 bytes, 0.3 s | 632 | 0 |
| 8 of 1 MiB, 2 s; 5,000 of 1 kB while the shard is paused, with and without the router | 0 | 0 |

Live pipelines of 40,000 `SET`s beside another writer of their 100 keys got `OK` for all, without a pause and through pauses of 0.3 and 2 s.

**Cost.** After each stall, a connection's first large input waits at least 10 ms and at most about 250. A waiting connection can hold 16 MiB more, or 32 after a long pause, within a quarter of the budget. A client that
sends over 1.6 MB/s without waiting for replies can be disconnected after a pause of 1.5 s.

**Replaced** after [late-1](late-1.md) by [proofs of a connection](../decisions/connection-proofs.md), which detect no stall.

**Tests.** `CloseDetectorTest`, and `AbandonedWriteTest.provisionallyAbandonedWriteIsConfirmedOnlyIfItsCallerStillWaits`.

**A half-close** behind input that the router has no memory to read stays hidden, because its socket accepts the probe. Only refusing the proof by output would cover it, and that fails every contended bulk loader under memory pressure.

**A limit of plain writes.** That half-close, and a backlog that the network delays, are cases of [wire-1](wire-1.md). [`WATCH`](../decisions/watch.md) covers both:
`CloseDetectorTest.transactionDoesNotUndoALaterWriteAlthoughItsCloseStaysHidden`.
