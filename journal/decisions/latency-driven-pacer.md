# One pacer, driven by an error budget on users' latency

**Replaced** by [pacer.md](pacer.md). This is the design of 0.3.0; its code and its queueing model are in commit e40c0ae.

## Problem

Background work must use 60% of the hardware while the p99 of writes stays within 1.5 times its value without that work (2 times in the worst 5 s).
No constant may depend on the workload. A server of the archive sees only 150 writes a second, and much of the tail is not caused by background work.

## Design

- **A baseline that stays current.** All nodes pause for 0.2 s in every 4 s of the wall clock. They pause together, because a write crosses three machines.
- **A budget in milliseconds**, which leaders tell their followers. A follower applies it to its own log syncs. A ratio would not do: 1.5 times a sync of 1 ms is nothing to a write of 17 ms.
- **Windows for the queues that can be seen**, because they react within a round trip: the bytes in flight from each peer, the pieces waiting for the disk, and the size of a piece.
- **A rate for all else.** Counting slow operations against an allowance needs far fewer samples than estimating a p99.

## Method

`PacingScenario` runs the real code on FIFO queues for links, disks and processors: 40 s of transfers after 10 s without, three seeds. Each figure is the worst of the
three: share of the hardware's limit / p99 over that without transfers / the same in the worst 5 s.

## What failed first

| Version | Scenario | Result | Cause |
|---|---|---|---|
| Budgets for p90 and p99; a cut forgives the debt | Writes stall the disk | 36% / 2.02 / 2.64 | The rate regrew in 2 s, so it provoked a stall every 2 s. The p90 budget could never trigger first, and was removed. |
| Debt is carried | Disk of 20 MiB/s | 28% / 1.69 / 1.98 | The backlog of the old rate caused nine cuts in a row. Now the rate returns to a plateau, and the backlog is 8 pieces. |
| Window aims at half the budget, undamped | Link-bound | 48% / 1.07 / 1.13 | Jitter was as large as the target. |
| The source pauses too | 200 ms link | 45% / 1.79 / 2.18 | Held requests left in one burst. Only the requester pauses now. |
| An unused window keeps its size | 200 ms link | 70% / 1.59 / 1.75 | A relay's successor grew to twice the link's capacity, and filled it after each pause. |
| Pieces are a quarter of the window | 10 Mbit/s and 200 ms | 35% / 1.09 / 1.19 | A piece's own transmission exceeded the target delay. |
| A baseline period may end after 10 samples | 150 writes/s | 66% / 1.30 / 1.42 | The maximum of one pause's 25 samples is a p96, so the baseline sank. With 100 samples: 94%. |
| No pause until there is a budget | Users arrive during the work | found by reading | No budget without a baseline, and no baseline without a pause |

## What each part gains

One part removed at a time, from a late version:

| Without | Scenario | With | Without |
|---|---|---|---|
| The rate (windows only) | Writes stall the disk | 18% / 1.50 / 2.51 | 77% / 2.90 / 3.64 |
| Carrying debt | The same | 18% / 1.50 / 2.51 | 38% / 2.24 / 2.82 |
| Allowing for the baseline's stalls | Unrelated stalls | 77% / 1.15 / 1.44 | 16% / 1.07 / 1.47 |
| Pauses | Users arrive during the work | 86% / 1.58 / 1.98 | 97% / 2.87 / 3.22 |
| A link target from the budget (20 ms instead) | Link-bound | 79% / 1.25 / 1.34 | 81% / 1.64 / 1.90 |
| Piece size from the budget | Disk of 20 MiB/s | 90% / 1.43 / 1.53 | 39% / 1.24 / 1.35 |
| The disk backlog of 8 pieces (64 instead) | The same | 90% / 1.43 / 1.53 | 67% / 1.53 / 1.69 |
| Capping the rate at twice the throughput | Processor-bound | 89% / 1.31 / 1.36 | 81% / 1.80 / 2.18 |
| Spacing requests over the round trip | 200 ms link | 70% / 1.59 / 1.75 | 61% / 1.59 / 1.76 |

Pauses cost 5% of the throughput, and on the 200 ms link 7 points and 0.2 of the ratio. Halving instead of cutting by a quarter changed little. Regrowing ten times
faster raised the ratio under stalls to 1.69.

## On real machines

`dense` on 12 machines of 4 cores, with TLS and 6,000 writes/s. Rates are those committed to a recipient in phases that were cut off after 20 to 26 s, on a cluster that held
rows of earlier runs, so they are a fifth to a quarter below the bytes received. The p99 without moves wandered between 13 and 27 ms by itself, so small differences mean nothing.

| Version | MiB/s | Write p99, ms | Without moves |
|---|---|---|---|
| As tuned on the model | 11 | 20 to 34 (for each 2 s) | 27 |
| No rate; windows fixed at 512 KiB; the store reads directly | 53 to 62 | 31 to 33 | 23 |
| The same with 1 MiB, and more files at a time | 69 to 85 | 39 to 60 | 23 |
| Controlled again, with the first four changes below | 50 to 69 | 30 to 45 | 20 |
| Routed writes cut the rate too | 54 to 61 | 23 to 26 | 13 to 20 |

The model had missed five things. The first four were changed together, so their separate gains on machines are not known.

1. **Threads wait as long as queues do.** With half of the cores busy and up to a core stolen, a piece's round trip was 5 to 15 ms with an empty link. The window read that as a queue, and transfers
   slowed to where half a core moved 15 MiB/s. A window now stays at what its link has recently carried. The model's new scenario `DELAYED_THREADS` gets 63% with that, and 46% without.
2. **A leader sees half of the latency.** Its p99 was 8 ms where clients saw 20, so the budget was 3 ms. It now follows the writes that the node routes.
3. **The first cut went to the minimum**, because exports raised the latency before any byte had flowed. A cut now keeps at least three eighths of the rate.
4. **The store got the pacer's rate**, and compacted in bursts on the budget of the transfers. It now gets only what its deadlines need.
5. **Much of the added delay is on the way to the leader.** Leaders saw too few slow writes to cut while clients saw twice their p99. Routed writes were at first kept from cutting the rate,
   because any server may have delayed them. That was the wrong trade.

Larger pieces (two to a window) and a window floor of 1.5 times changed nothing measurable. A rebuild starved at the minimum rate under unrelated noise, so rebuilds have a higher one.

Whole phases, on a fresh cluster, then showed a sixth fault. In a process's first job the exports raised the latency before any byte had flowed, which presumably set a plateau near the
minimum: the first commit came after 9 s. Now cuts of a rate that was hardly used are undone at once, and it came within 2 s. Undoing every cut while in debt was tried on the model,
and raised the ratio under stalls from 1.26 to 1.58.

| Rebalance, one run each | MiB/s | Share | Ratio of p99: phase, worst 5 s |
|---|---|---|---|
| Before that change | 39 | 28% | 1.50, 2.41 |
| After | 43 | 30% | 1.36, 1.83 |

`docs/internals/transfers.md` has the other phases of the second run. **The target of 60% is missed**, as are 80% without users, 5 CPU-seconds a GiB, and a longest write of 100 ms (85 to 225).
That rebalance ran at about 60 MiB/s for 30 s, and took 19 s for its last fifth; the cause of that tail is not established. Later rebalances of the same processes were faster, so
the ratios of `stops` and `step-down` to it (1.26 and 1.49) flatter them. Even without any rate, 1 MiB windows gave at most 85 MiB/s, at 2.6 times the p99. So more needs fewer CPU-seconds a byte, not another control law.

After an abort the p99 of each 2 s stayed within 17 to 24 ms, but `write_p99_normal_after_s` was 21 in both runs. One slow second sets that figure, and its cause was not traced.

## Limits

- The machines' tunnels cost 4 to 6 CPU-seconds a GiB in each direction, outside the server. With them, latency rises before the link is full, and the pacer gives up throughput.
- Exports of copies are bounded by their number, not paced.
- Moves of tiny chunks cost more than their bytes, so the minimum rate may be too high for them. That was not measured.
- A machine that loses a third of its time to the hypervisor stays near its minimum rate, and slows its shards' chains.
- Where transfers cause rare stalls of 40 ms, the worst 5 s are 2.1 to 2.9 times the baseline, and one seed in three exceeds 1.5 over the phase: the pacer learns of a stall by causing it, and two fill 1% of a window.
- Compaction is not measured apart. It runs in the pauses too, so it is part of the baseline, and the store's deadlines pace it.
