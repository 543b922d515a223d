# How copies yield to users

Replaced by [pacer.md](pacer.md). Commit dbdb1c3 has this design.

## Problem

Two opposite faults showed at 60,000 writes/s on the `archive` workload.

- Large chunks crawled. At the tag `baseline` a 25% reshard took 44.6 s, and a 64 MiB chunk moved at 1 to 2 MiB/s. The window
  of copy bytes shrank at any one batch that was 8 ms late, and a busy server produces such batches with no copy running.
  That it sat at its 32 KiB minimum is inferred from the rate; the metric was not read.
- Small moves did not yield at all. They carry almost no bytes, but each costs about eight commits and a freeze. At 4,000 to
  4,600 moves/s write p99 was 2.0 and 2.9 times that with the balancer stopped (two runs).

## The window (`CopyWindow`)

| Change | Reason |
|---|---|
| It shrinks only if a batch that was sent after a late acknowledgement is late too, with none on time between. | A standing queue lasts a round trip, and a collection pause does not. |
| The floor (since replaced, see below) is what the path has carried in 8 ms, between 32 and 128 KiB. | On a fast link a smaller window removes no delay. At 10 Mbit/s the floor stays at 32 KiB. |
| It grows only while it is full. | Small moves would otherwise grow it to 8 MiB, and the next large chunk would arrive as one burst. |

The same reshard then committed in 7.7 s, at 34 MiB/s over the phase and a longest write of 376 ms instead of 3,656 ms. That is
one run, without step-downs and with the changes of [archive-performance.md](archive-performance.md), so the window's own share
is not known. The slow link is covered by a unit test of the controller, not by a run on real processes.

## Background delay

On many one-core machines a 25% reshard took 10 to 30 s. The best delay seen is that of an idle moment, so on a loaded recipient
every batch was late, and the window stayed at its floor although shrinking it removed no delay.

The window now also measures the delay of requests that were sent with at most 32 KiB in flight. For the next 5 s it accepts 1.5 times
that delay, up to a rate of 32 MiB/s. The rate limit matters because each donor takes the others' batches for background. The
measurement replaces the adaptive floor.

The figures are from `ModelledPath`, the queueing model of `CopyWindowTest`: 20 s after 3 s of start-up, a 150 MB/s bottleneck unless stated.

| Path | Before: MiB/s, mean delay | After |
|---|---|---|
| Idle, 2 ms | 143, 10 ms | 143, 10 ms |
| Idle, 10 ms | 143, 21 ms | 143, 21 ms |
| At best 4 ms, always 15 ms | 2.0, 16 ms | 35, 16 ms |
| At best 4 ms, 10 to 60 ms | 1.0, 35 ms | 33, 39 ms |
| 10 Mbit/s | 1.2, 26 ms | 1.2, **45 ms** |

So latency alone, which I had suspected too, starves nothing. In the last row the copy's own transmission time passed for background.
Background delay now counts only on a path whose acknowledgements have come at 4 KiB/ms or faster, which restores the minimum window
there. Over 90 s the fourth row is then 29 MiB/s.

Rejected by reasoning: a floor of 32 MiB/s without the measurement would fill every slower link's queue, and a share of the best rate
seen never grows on a path that is always loaded.

On `archive`, in turns on a machine with a load average of 55 to 120, no cost was visible above the noise. The many-machine reshard
was not repeated for this change alone.

| | Before | After |
|---|---|---|
| Write p99 while rebalancing, over that when stopped | 1.49, 5.4, 1.72 | 1.68, 1.42 |
| A 25% reshard, s | 2.4, 6.0, 1.9 | 2.5, 1.9 |
| Write p99 meanwhile, ms | 111, 705, 50 | 85, 191 |

Two weaknesses of the best delay remain, both older than this change:

- It expires after 30 s, and a copy that saturates a path for that long then takes its own queue for the best delay. In the model
  the mean delay over 90 s is 16 to 18 ms instead of 10.
- On a path that has carried only large batches it is too high. On `peer` batches took about 26 ms with windows of 3 to 5 MiB.

## Admission (`CopyAdmission`)

A server with more than 1,000 user operations a second spaces the starts of its copies, in bursts of 16 so that they still
share log entries. Each run below is a phase of 8 s on 20 cores of an overloaded machine.

| Interval for each copy | Moves/s | Write p99 while rebalancing | With the balancer stopped | Stop p50 |
|---|---|---|---|---|
| None | 4,642; 4,019 | 67; 87 ms | 34; 30 ms | 30; 28 ms |
| 4 ms per 1,000 operations/s, at most 25 ms | 400 | 36 ms | 106 ms (noise) | 15 ms |
| 2 ms per 1,000 operations/s, at most 8 ms (chosen) | 1,680; 1,543 | 44; 46 ms | 27; 26 ms | 19; 21 ms |

This is a trade: under the full write load the balancer is about a third as fast as it could be, and slower than at `baseline`.
Without writes nothing changes. It also shortens stops, which meet fewer committed moves: most of the 250 open moves are now
waiting for admission, and a stop cancels those at no cost. The commit before "Ignore isolated delays in the copy window, and pace
moves under load" is the version without it.

I expected 1,300 moves/s from the second row and got 400. The balancer drains all donors evenly, so the open moves pile up at
the server with the hottest key, and its interval sets the rate of the cluster.

The constants are tuned on one machine. A controller that measures users' latency would need none; it was not built.
[tail-latency.md](tail-latency.md) measures admission by itself on an idle machine.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/copies.md) has the outline.

### The record of changes

While a chunk has a copy, the donor records which keys changed, once for each key. So catching up costs at most the size of the chunks, however long a hold lasted. The changes that are not yet sent are the copy's **backlog**.

A reshard's copies begin to catch up when all of them have ended their scans. From then on every replica of the donor keeps the last 8,192 changed keys in memory, and the last 65,536 changes on disk, so that a new or restarted leader need not search all the records again.

### Write credit

A copy that is catching up has a **credit** of 512 KiB, plus three quarters of the keys and values that it has sent. Each write that adds to the backlog uses credit. Without credit a write waits, for at most a second before its client retries.
So every backlog shrinks, and about 1 MiB at most is left for the freeze, or one transaction if that is larger. A write that is still waiting shortly before its client's timeout ends `UNAVAILABLE`, and names the throttle.

| Case | Rule |
|---|---|
| A write changes no row | It uses no credit. |
| Its key is already in the backlog | It uses credit only for the row's growth. If a batch has begun to read that key before the write is applied, it counts in full. Beyond a deficit of 256 KiB from that, such writes wait too. |
| It is larger than the credit | One write at a time may exceed the credit. Half of the later credit repays it, so smaller writes go on. |
| The recipient is unreachable, or refuses batches | Writes do not wait. |
| The copy waits behind older ones, and so earns little | Its writes use up to 1 MiB that the other copies of its server have earned and not used, unless its job has a `--rate` or it is about to be frozen. So writes to moving chunks succeed while they stay below three quarters of the rate at which their server copies. |
| The donor has a new leader | It derives the credit from the recipient's cursor. Writes to a copy with over 512 KiB of changes wait up to 500 ms for that answer. |

### Inserts during a scan

A scan reads the present rows, so inserts lengthen it. Once a copy has doubled during its scan, and by at least 1 MiB, its chunks may take only three quarters of the bytes that it sends.
A scan that has sent nothing for 2 s plus twice its usual interval, or for 32 s, counts as queued and slows no write.
