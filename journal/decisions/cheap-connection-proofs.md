# Cheap proofs of a connection

## Problem

[The proofs](connection-proofs.md) keep a closed pipeline from undoing later writes, and healthy traffic paid for them. A stream that mixes reads and writes of a contended key fell seconds behind ([proof-1](../bugs/proof-1.md)).
Three connections with 200 `SET`s in flight each, on the same 1,000 keys, reached 0.18 to 0.24 of the throughput of private keys. The protection was not to become narrower.

## Options

| Option | Verdict |
|---|---|
| Prove a connection only after the router has lagged | A prototype was fast, but undid 50 to 150 of 150 writes of a client that gives up after 1 ms. |
| Suspect a close only if the receive window may have closed | It gives up the backlogs that slow start delays. Not built. |
| Queue each operation at the leader, in order across retries | It needs a new ordering protocol. A [transaction](watch.md) has that order already. |
| Take an input that ends at a command's boundary for a live stream | It is only probable, and fails under TLS, whose records end there anyway. Not built. |
| An acknowledged probe is a proof (change 2) | Built, in the commit "Make the proofs of a RESP connection cheap". It [lost writes behind a half-close](../bugs/half-close-proofs.md), and was withdrawn. |
| **Chosen:** the other four changes below | |

1. **One transaction for the waiting operations of a key.** Behind a backlog they share one proof. Plain `SET`s are left out: they run concurrently, and a transaction would make them wait for each other.
2. **Withdrawn: an acknowledgment is a proof.** A closed socket answers new data with a reset, so the router sent withheld bytes and polled `TCP_INFO`. A half-closed socket acknowledges too, so less than a segment of input could arrive meanwhile.
3. **A first attempt waits at the leader** after a conflict. It used to be refused, and sent again with its value.
4. **A router withdraws an attempt** that it will not confirm. The later writes of the key used to wait for up to 1.2 s behind it.
5. **A move affects only its own chunks:** see [the time of an extent](watch.md#the-time-of-an-extent).

## What it took to make the acknowledgment fast

Linux delays the acknowledgment of one small segment by 40 ms, and the old proofs waited for it too. A second small segment makes it acknowledge when the client reads, so probes now go in pairs. That gave a ratio of 0.37 to 0.42, with a p99 of 63 ms.
Counters showed that about 600 proofs in 4 s took one round trip, and that some 45 others took most of the time:

| Cause | Remedy |
|---|---|
| The client had acknowledged all but the last segment | One more probe after 1.5 ms |
| A whole window completed at once, so nothing was withheld, and the next write had no probe | A client that answers a probe with a command keeps a window. Its last bytes are withheld too. |

Wrong guess: that merging had slowed the streams in `CloseDetectorTest`. The early pair had satisfied the oldest proof, so the newer ones got no probe at the start of their interval.

## Evidence with all five changes

Loopback on a busy machine, one run each. The streams have a second writer of their key. A round trip was made by a TUN device that delays packets.

| | 0.6.2 | All five |
|---|---|---|
| Shared keys, as a ratio of private keys | 0.18 to 0.24 | 0.71 in two runs, with rounds from 0.65 to 0.83 |
| 150 `SET`s of 20 kB and 150 `GET`s a second, median | 2,264 ms | 16 ms |
| The same with a stall of 0.4 s | 2,596 ms | 13 ms |
| 150 `SET XX` of 20 kB a second | 2,074 ms | 10 ms |
| 50 of those a second at a round trip of 40 ms | 3,019 ms | 521 ms |
| 20 `SET`s of 100 kB a second | 132 ms | 41 ms |

The goal for the ratio was 0.8. Version 0.5.0, which had no proofs, reached 0.88. A blocking write of 16 KiB or more has no probe, and still waits 10 ms or more after a conflict.

For the protection, a router is paused, a client gives up behind a pipeline of 1 MB, and writes its 50 keys through another router. "With probes" means that the pause begins while bytes are withheld. The cells count undone writes.

| | 0.6.2 | All five |
|---|---|---|
| Loopback; a timeout of 2 s, 50 ms or 1 ms; close or half-close; with or without probes | 0 of 150 in all 12 cases | The same |
| A half-close with probes, if the limit on input is removed | | 43, 127 and 87 of 150 |
| A close at 40 ms | 6 of 1,050 | 1 of 1,050 |
| A close at 100 ms | 14 of 1,050 | 12 of 1,050 |
| A half-close with probes at 10 ms | 137 of 1,500 | 145 of 1,500 |
| A half-close at 40 ms | 250 of 1,350 | 200 of 1,350 |

The losses over a long round trip are the stated limit of [wire-2](../bugs/wire-2.md), and do not differ beyond the noise.

Those clients sent at loopback speed, which hid the fault of change 2.

## Evidence without the acknowledgment

Two runs of each build in turn, on a busy machine, before the wait for a paced backlog was added.

| | 0.6.2 | All five | Without change 2 |
|---|---|---|---|
| Shared keys, as a ratio of private keys, in 8 rounds | 0.08 to 0.31 | 0.42 to 0.88 | 0.12 to 0.32 |
| 150 `SET`s of 20 kB and 150 `GET`s a second, median | 2,465 and 2,645 ms | 5 and 7 ms | 39 and 43 ms |
| 150 `SET XX` of 20 kB a second | 2,287 and 2,076 ms | 9 and 10 ms | 48 and 60 ms |
| 20 `SET`s of 100 kB a second | 150 and 230 ms | 41 and 42 ms | 228 and 155 ms |

So the merged transaction fixes proof-1, and the whole gain for shared keys came from the acknowledgment. That cost is open again.

## Cost

The operations of a merged transaction share its failure, and a read among them is `UNAVAILABLE` if it needs a value that a failover has lost.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/connection-proofs.md) has the outline.

### Backlogs

A client [abandons](../../docs/concepts/guarantees.md#abandoned-writes) its writes by closing its connection. TCP delivers that close only after all earlier bytes, so a pipeline or a value that fills the socket's receive buffer hides it.
The router therefore lets a write take effect only if its client was proved to be connected after every other client's write of the key that precedes it.

Usually each poll of the socket is that proof, because it would have shown the close. Once a poll reads 16 KiB, or the router stops reading, the connection has a **backlog**. Its writes are then sent with a condition: no other client has
written the key since the last proof. If the shard cannot confirm that, which also happens after a failover or a move of the chunk, the write waits for a new proof.

### The four proofs

| Proof | Why it holds |
|---|---|
| Less than 16 KiB arrives in three round trips and 10 ms | A hidden close would have arrived. The writes are then unconditional again. |
| The socket is empty at the end of ten such intervals, or of two if the last brought less than 128 KiB, and no input is outstanding that a stall or a backlog of 250 ms may have delayed. It never counts from a round trip of 80 ms. | TCP's slow start has ended by then. Only a link below about 300 Mbit/s could still hide a close, and that counts as the network's delay. |
| More arrives than the receive buffer and 8 MiB | A closed socket holds at most its send buffer, which is 4 MiB by Linux's default. |
| Output draws no reset in three round trips and 10 ms. It waits while the router reads a backlog, and for the first 8 MiB that arrive faster than 260 Mbit/s. | A closed socket answers output with a reset. A half-closed one does not, so its input goes first. To have output, the router withholds up to 64 bytes of the replies that precede an unanswered command. |

No proof counts while TCP gets no acknowledgment for the router's output. The rates count only the time in which the router polls the socket, so its own stalls never make a backlog look slow.
The router reads up to 32 MiB ahead, until a quarter of the [memory for connections](../../docs/reference/data-api.md#limits) is used.

### What a write waits for

While a write waits for its proof, later writes of its key wait behind it, for at most 36 round trips and 220 ms at first, and never more than 1.2 s. The operations that wait for one key run as one transaction, which needs one proof.
A write that gets no proof within its timeout of 1.8 s fails.

### Limits

- The last proof needs a reply to withhold. A stream that has had none looks exactly like the backlog of a closed socket. After a router's stall of 250 ms, or from a round trip of about 30 ms, no other proof comes in time. The stream's conflicting
  writes then fail as `UNAVAILABLE` for about two seconds, until the first of those errors provides output. From a round trip of about 300 ms, a proof outlasts the write's timeout. This is the known issue [marker-2](../bugs/marker-2.md).
- A backlog that arrives more slowly than the table says in any one interval, or that a proxy holds, counts as delayed by the network. So does one of which less than 16 KiB has arrived, as after a new connection's first round trip.
- A half-closed socket accepts output, so a half-close behind a backlog that falls below 260 Mbit/s counts only once it arrives. Until then the router receives exactly the packets of a live client, whose write must run.
