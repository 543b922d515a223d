# The baseline with full chunks

**Problem.** Every figure of version 0.2.0 came from `archive`, whose 1.8 million chunks hold 1.3 GiB. Nothing showed what a full chunk costs.
The `dense` workload does, and this file records commit dbdb1c3 on it, what the machines can do, and why writes were slow.

## Method

Twelve virtual machines with 4 AMD EPYC cores, 16 GiB and their own ext4 disk, three of which also ran a coordinator, and a driver with 8 cores.
They talk through a user-space tunnel with a round trip of 2 to 3 ms, and over TLS. Steal time was 20 to 90% of one core on the worst machine.
8 GiB of incompressible 1 KiB rows in 240 chunks began on six servers. The load was 6,000 writes and 600 reads a second over RESP.
[Benchmarks](../../verification/bench/README.md#full-chunks) has the commands and defines the figures.

| Run | Machines | Rows | Phases |
|---|---|---|---|
| 1 | Set A | Just preloaded (161 s) | All |
| 2 | Set B | Preloaded 5 minutes earlier (135 s) | `stopped`, `rebalance`, `abort`, `reshard`, `rebuild` |
| 3 | Set A | Just preloaded (145 s) | `stopped`, `rebalance`, `stops`, `time-to-safe` |

All three passed the promise checks, read back all 8,388,608 rows, and had no failed operation. A monitor ran beside the servers in runs 2 and 3, and from
`reshard` on in run 1. The disk wrote 2,335 to 2,577 MiB/s, so the limit is the link: 155 and 148 MiB/s in runs 2 and 3. Run 1's shares use 150.

## Figures of dbdb1c3

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `rebalance`: MiB/s into each recipient; share of the limit | 33; 22% | 45; 29% | 52; 35% |
| The same without load | 59; 39% | | |
| `reshard` | 35; 24% | 48; 31% | |
| `rebuild` | 35; 24% | 42; 27% | |
| Write p99 when stopped, ms | *309* | 16.9 | *222* |
| `rebalance`: write p99; in the worst 5 s, ms | 104; 160 | 93; 145 (5.5; 8.6 times) | 58; 129 |
| `reshard`: the same | 391; 522 | 230; 274 (14; 16 times) | |
| `rebuild`: the same | 373; 459 | 241; 393 (14; 23 times) | |
| Longest write in any of those or `abort`, ms | 1,260 | 594 | 371 |
| From the abort's OK until p99 is normal, and stays so | Still 58 ms after 30 s | 27.5 s, by one slow second; most were normal at once | |
| The same from the last commit of `rebalance`; of `reshard` | | 14 s; 18 s | |
| Committed bytes with a stop every 4 s, over that without | 0 | | 0 |
| Discarded meanwhile, MiB | 3,780 in 28 s | | 5,290 in 42 s |
| The same ratio with a leader change every 3 s | 1.8; see below | | |
| Device bytes for each moved byte: `rebalance`; `reshard`; `rebuild` | 3.8; 4.9; 6.8 | 3.5; 4.3; 2.5 | 3.6 |
| CPU-seconds for each GiB in a recipient's process: the same three | 35; 28; 29 | 27; 22; 7.5 | 24 |
| The same on its whole machine | 46; 41; 44 | 35; 28; 9.2 | 31 |
| `--dry-run` against the real duration | 15 for 63 s | 15 for 46 s | |
| Space freed 30 s after the abort; 20 s after the reshard's commit | 22%; 19% | None; none | |
| Largest data directory, for about 4.4 GiB of rows; resident memory | 12.3 GiB; 957 MiB | 10.0 GiB; 641 MiB | 8.6 GiB; 719 MiB |
| Time to safe, p50 / maximum, ms | 8.1 / 13 (23 stops) | 16 (one abort) | 9.6 / 25 (74 stops) |

The italic references are not usable, for the third cause below; compare those runs with 17 ms. Run 1's `rebalance` was slow for the same reason or from
other tenants: its `step-down` phase moved 59 MiB/s into each recipient with a write p99 of 45 ms, which is the best that dbdb1c3 did.
Run 1's rates for the balancer are its committed bytes over the six new servers, because the driver then averaged over nine.

## What the machines can do

Single runs of 4 to 6 s with small C programs. The log is 1,000 commits of 4 KiB a second with `fdatasync`, each timed from its arrival. Ranges are two machines.

| Bulk writer beside the log | MiB/s | Log p99, ms: overwriting | Appending |
|---|---|---|---|
| None | | 0.9 to 1.2 | 1.7 to 2.0 |
| Buffered, `fdatasync` every 64 MiB | 100; unlimited 165 | 11 to 21; 18 to 34 | 33 |
| Every 8 MiB | 100 | 3.1 to 4.8 | 6.2 |
| Every 1 MiB | 100; unlimited 182 to 247 | 1.2 to 1.8; 1.8 to 2.8 | 4.0; 5.2 |
| `sync_file_range` every 1 MiB | Unlimited 273 to 361 | 1.2 to 1.8 | |
| `O_DIRECT`, 256 KiB or 1 MiB at a time | 100 to 150 | 0.9 to 2.5 | |
| The same, unlimited | 1,000 or 2,000 | 1.9 to 3.7 | |
| `O_DIRECT`, and unlinking each 64 MiB file | 100 | 9.9 | |

A buffered write is bound by the CPU, at 5 to 6 seconds a GiB: the profile is all in zeroing pages that the hypervisor must first supply. On recently used
pages it reaches 1.7 to 2.8 GB/s. `O_DIRECT` costs 0.2 to 0.4 seconds a GiB.

| Bulk flow beside a 1 KiB ping on its own connection | MiB/s | Ping p50 / p99 / maximum, ms |
|---|---|---|
| None | | 3.0 / 6.6 / 11 |
| One, unlimited | 151 | 8.9 / 23 / 225 |
| The same, pinging a third machine | 144 | 3.5 / 8.6 / 14 |
| Four to one machine | 246 | 8.7 / 231 / 241 |
| One each to three machines | 334 | 11 / 57 / 235 |
| One, with a send buffer of 256 KiB; 512 KiB; 1 MiB | 66; 121; 158 | p99 6.5; 6.0; 9.2, and at most 14 |
| One, paced at 100 MiB/s | 100 | 2.5 / 6.6 / 10 |

The queue belongs to a pair of machines, so a connection of its own does not protect a small packet; a bound on the bytes in flight does. The link costs about
4 to 5 CPU-seconds a GiB to send and 5 to 6 to receive, without TLS. One connection's rate is a low estimate of the limit, since a machine received 310 MiB/s from three.

## Why writes were slow

The monitor took the worst value over the twelve servers in each 2 s.

| | Stopped | Moving |
|---|---|---|
| `fdatasync` of 4 KiB, ms | 4 to 8 | 5 to 25, rarely up to 58 |
| Largest socket send queue | 10 to 20 KiB | 1 to 4 MiB |
| Ping between servers, ms | 10 to 25 | 20 to 590, with up to 5 TCP timeouts a second |
| Event loop: on a CPU; runnable but waiting | 46%; 20% | 60 to 78%; 35 to 55% |
| A local HTTP query, ms | 5 to 12 | 15 to 60 |

1. **Bulk bytes are in front of small messages.** A full send queue is 10 to 30 ms for each hop, and overflowing the tunnel's queue costs a retransmission timeout of 200 ms.
2. **The event loop copies**, and so is running or waiting for a core nearly all the time.
3. **Freeing page cache stalls the machine's network.** Pings took 110 to 250 ms with empty queues and no timeout, after commits and after the preload's compactions.
   On two idle machines, dropping 2 GiB of cached pages gave pings of 147 and 202 ms, eight times over 30 ms each. Writing and unlinking 2 GiB with `O_DIRECT` gave at most 9 ms.
   The likely mechanism is the hypervisor taking back free pages. It is particular to such machines, and direct I/O avoids it.

The first two rest on correlation, and on the experiments above; neither was removed from dbdb1c3 to measure it alone.

## Wrong guesses

- Dirty pages in front of the log's `fdatasync` were the first suspect. They cost tens of milliseconds at most.
- The disk was thought to write 215 MiB/s. That was the page cache; with it as the limit, direct I/O would have seemed pointless.
- Run 1's slow reference was blamed on page faults in the driver's heap. Run 3 pre-touched the heap and was as slow.
- Waiting until no server writes does not make a reference clean, because the stalls go on after the files are deleted. Measure in a second run on the loaded cluster.
- `status` said "balanced" with nothing moved, which ended run 1's phases with stops early. The driver now also requires the chunks to be spread.
- One upload measured the link at 57 to 112 MiB/s, which flatters every share. The best of six gives 148 to 163.
- A field added to `start` made the driver fail against dbdb1c3, which rejects unknown fields. Requests now leave out default values.
