# The pacer: bound each queue where it forms

**Problem.** [The pacer of 0.3.0](latency-driven-pacer.md) (commit e40c0ae) lowered one rate whenever users' latency rose. Noise raises latency too, so it
moved 6 to 16 MiB/s on one fast machine and 260 MiB/s on 400. Every piece also passed through the logic thread, so any rate cost latency.

**Decision.** Users' latency is no longer an input. Each resource has its own control, fed by the background work's own samples.

| Resource | Control | Class |
|---|---|---|
| Logic thread | None is needed: transfers are an actor on a thread of their own | `TransferThread` |
| Processor | The kernel's priorities: nice 10 | |
| Link | A window for each peer, which holds the standing queue at the budget | `PeerWindow` |
| Disk | A read rate and a write rate, unlimited until operations are late; and a [queue depth](first-move.md) | `DiskController`, `QueueDepthController` |

Module `transfer` has 30 numeric constants, from 71. The queueing model is deleted, because it had missed the causes.

## Method

`dense` ran on 12 virtual machines of 4 cores, with TLS and 6,000 writes a second. A cell `107 @ 35` is MiB/s into each recipient at that write p99 in ms.
A **sweep** changes one parameter every few seconds during one long reshard, so that the variants share their noise. Steal time reached 180% of a core, and the
p99 with nothing moving varied from 15 to 35 ms between runs. Each figure is one run, so differences below about 20% mean nothing.

| Roofline | MiB/s |
|---|---|
| `dense`: the link probe, one TCP stream | 125 to 155; several streams together carry more |
| One machine: its disk, with three writes and three read-backs for each byte | 280 |
| The same without the read-back | 420 |

## What each change gained

The transfer thread, exports in memory and the two controls replaced the old code in one step, so their gains were **not measured apart**.

| Change | Before | After |
|---|---|---|
| 0.3.0 on these machines | | 55 @ 56 (stopped: 34); 15.1 CPU-s/GiB; 3.4 device bytes for each byte |
| The first version of the new design | | 20 to 27 |
| A round of the window lasts 50 ms instead of 6 samples | 20 to 27 | 101 to 123 |
| Separate rates for reads and writes | Fell to 19 | No fall |
| The disk is late after two budgets instead of one (one machine) | 85 | 272 |
| The store no longer compacts a donor's deleted ranges during the move | 62 | 93 @ 33 (stopped: 23) |
| Eight files at once instead of six (one machine) | 232 @ 18 | 276 @ 18 |
| The disk's lateness excludes measured waits for a processor | 70, falling to 20 on a machine with much steal time | No fall |
| So does the window's delay (400 one-core servers) | 230 to 330 for the cluster @ 50 to 55 | 600 @ 54 |
| All together, near commit 5f806efc | | 102 to 141; 5.3 to 8.8 CPU-s/GiB; 1.1 to 1.2 device bytes for each byte |

## Wrong guesses

- **"The least of a few round trips shows the link's queue."** Six samples take 3 ms, and one wait for a processor covers them all. The window collapsed. A target
  of 6 ms instead of 3 gave 85, and a fixed window of 1 MiB gave 90 @ 63. The cause was the round's length.
- **"A window need not exceed throughput times delay."** An idle link has no throughput, so the window fell to 8 KiB between files.
- **"A late disk operation means a busy disk."** With a threshold of 20 ms, steal time cut the rate again and again. A fixed 30 ms delayed 6.8% of the syncs of a modelled
  slow disk. The link's window had the same fault on one-core servers. Both now subtract what `ProcessorProbe` measures: how late a timer runs on the transfer thread.
- **"Verification can share the writers' threads."** It starved the writes.
- **"The server stalls for 400 to 650 ms every 29 s."** The stalls vanished when the load generator's heap was touched in advance.

## Other options, in sweeps

The p99 with the job paused was 20.7 ms.

| Variant | Result | Verdict |
|---|---|---|
| Nice 10, 5 ms, eight files | 172 @ 29.7 | Chosen |
| `SCHED_IDLE` | 139 @ 23.5 | A starved thread would hold up the JVM's safepoints |
| Nice 0 | 145 @ 28.4 | No gain |
| A short time slice | 142 @ 26 | No gain |
| A budget of 2.5 ms | 121 @ 22 | Only 45 in a whole rebalance |
| Four files at once | 121 @ 21.6 | Slower on one machine |
| The controlled queue depth; a fixed depth of 6 (a later sweep) | 100 @ 28; 116 @ 33 | Controlled, for one machine's latency |
| Longer rounds | No effect | |
| No read-back (one machine) | 367 | Nothing else checks what the recipient's disk stored |

## What limited version 0.4.0

[Slow pairs](slow-pairs.md) and [exports by followers](follower-exports.md) continue from here.

- **`dense`, rate:** the link at first. With the last commits it was 66 to 95, and 50 and 78 on freshly loaded rows, so the age of the data is not the cause. The earlier build, rerun last, gave 80. The first guess, the queue depth, was
  wrong: a fixed depth gave 72. A trace showed the donors' read rates cut to 17 to 50 MiB/s, on disks that manage 2,000. Their log syncs are late while they compact and discard
  (175 MiB/s), which a lower export rate does not cure. Needing four late intervals instead of two gave 104, and then a run that did not end in 60 s. Untried: time the exports' own
  reads, and cut the read rate only when those are late.
- **Links capped at 300 Mbit/s:** an early sweep gave 26 @ 30 (paused: 26), 19 with a budget of 3 ms and 11 with 1.5. The final build's one run was [worse](../open-problems.md), and was not traced.
- **Disks capped at 60:** the donors again. The recipients' rates settled near 50, and the donors' near 20.
- **`dense`, latency: the bound is missed** whenever the machines are quiet: p99 rises by about 20 ms, whether it was 15 or 35.
  A write crosses several queues, and each may add a budget. No setting met both targets in a whole rebalance.
- **One machine:** the disk; see [first-move.md](first-move.md). The target of 400 needs a faster disk, or no read-back.
- **400 one-core servers:** the core, which also runs the network's tunnel. A far larger window gave the same 600 to 620. The 250 move slots also collect on the
  slowest machines, so the rate halves toward the end. Untried: a limit of slots for each server that follows its speed.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/transfers.md) has the outline.

Each queue is bounded where it forms, by a signal that the background work samples itself.

| Resource | Control |
|---|---|
| Link | The bytes in flight from each peer keep the least round trip of a piece, over 50 ms, 70% of the budget (at most 25 ms) above that of an idle link, beyond what both ends wait for a processor. |
| Recipient's log | The changed rows in flight keep a batch within twice the fastest recent one plus the budget, unless users wait for it. |
| Disk queue | One to six bulk reads and writes of 512 KiB are in flight: as many as keep their mean delay below a tenth of the budget. |
| Disk rate | Bulk reads and bulk writes each have a rate, at first unlimited. A direction is saturated when, twice in a row, its slowest operation of 100 ms is two budgets late, beyond what waits for a processor explain. Log commits count as writes. The rate then falls to 85% of the best second of the last 30, or of the last second if all of that was late, and regains that within 10 s, or sooner if the work had only just begun. It never falls below 16 MiB/s. |
| Processor | Exports, transfers and compactions run at a low priority. |
| Flushes, compactions and unlinks | As slowly as the [store's deadlines](../../docs/internals/storage.md) allow, unless the log is idle or the budget is unlimited |

The scrub and backups read within the disk's rate. A server that takes part in a job with its own budget uses that for all its work, and the largest if there are several.
A rebuild that writes are about to outrun has an unlimited budget.

`status` and `jobs` name the resource and the server that limit a slow job. The [metrics](../../docs/operating/monitoring.md) `table_fetches` and `background_*` have the detail.
