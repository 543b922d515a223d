# Backpressure instead of collapse

## Problem

Three stress tests of 0.6.2, each on three servers with one core:

| Test | Result |
|---|---|
| 300 connections at 40% of the peak, and 300 more at five times the peak for 10 s. Each has 1,000 writes in flight, retries at once, and reconnects after 2 s of silence. | 30 s later only a third of the normal load succeeded, and `PING` took up to 2.7 s. |
| One Java client is offered three times its peak. | It lost over 90% of its throughput, while the servers were 70% idle. |
| 40 `MGET`s of 60 MiB, read at 10 MiB/s | Another client's `SET` of 40 kB took 50 s. |

All figures below are single runs on a shared machine with a load average of 25 to 50, so compare them with the peak of the same run.

## RESP

**Admission.** Each connection could start 1,024 operations, so 200 connections offered three times the routing client's limit, and the loop parsed commands in order to refuse them.
`AdmissionLimit` now holds the first attempts to what the servers answered in the last 250 ms. A connection without capacity parses nothing, and TCP slows its client.

| Option | Why not |
|---|---|
| A fixed limit | One that fills a warm server takes a cold one longer than the timeout. |
| One counter of all pending operations | A shard without a leader would fill it. So retries do not count, and a connection below its equal share is always admitted. |
| Only equal shares | A bulk loader beside 1,000 blocking clients would get a thousandth of a limit that nobody else uses. |
| A queue of waiting connections | Not needed: a refused connection has an operation whose end gives it a turn. |

**That alone was not enough.** The load recovered, but during the burst throughput fell to a few thousand a second, and `PING` still took 3 s. The guess was the timers of the connection proofs. A profile showed instead that connections got a sixth of the loop:
a slice of 2 ms followed each iteration, however long that was, so one round over 200 connections outlasted their timeout. A slice now lasts as long as the other work before it, up to 25 ms, and a turn parses 256 commands instead of 1,024.

| | Peak a second | Acknowledged a second, seconds 3 to 12 | Timeouts | Longest `PING` | Slowest of 8 stops |
|---|---|---|---|---|---|
| Admission | 43,000 | 2,000 to 28,000 | 1,360,000 | 3.1 s | 0.9 s |
| And longer slices, at a higher CPU priority | 25,000 | 19,000 to 55,000 | 26,000 | 0.6 s | 0.3 s |

A closed-loop client's backlog is now served, not refused. So latency stays high until the burst's 300,000 writes are done.

**Just after a start,** 120 connections sent 200,000 writes without retries, with 1,000 in flight each, at a load average above 100. Before, 135,000 failed. Now none did in two runs, and 9 in a third, for lack of a reachable leader.

## The Java client

**The guess was stack traces,** which 12 of 20 samples showed. Without them the client still acknowledged 1,229 writes a second, of a peak of 45,000. Whole seconds completed exactly one send window for each server.
Netty runs queued tasks for up to a second before it polls or runs a timer, and each call was a task. So the loop spent that second on refusals, and sent and read nothing.

Calls now pass through `SlicedExecutor`, in the same slices as a router's connections. The client then acknowledged 27,700 a second at three times a peak of 21,300. The exceptions have no stack trace either, since it only showed the I/O thread.

## Large replies

An `MGET` holds its values until it has all, because one failed key fails the command. Partial replies filled the budget, and every request above 32 KiB queued behind them.

| Option | Why not |
|---|---|
| Stream the reply | A failure would become an error inside the array, which stock clients handle differently. |
| A few permits for large replies | The size is unknown until the values arrive, and a reply of 2 MiB would wait behind those of 60. |
| **Chosen:** a reserve of a sixteenth, of which an account may hold a fifth of what is free | |

Large accounts stop growing while the reserve still has room for any smaller one. The `SET` and `GET` of 40 kB took 0.13 and 0.10 s, and a `SCAN` 0.6 s.

**What remains.** The large replies themselves still end one after another, the last after 145 s as before, because their partial replies hold most of the budget. Seven at a time would fit.
