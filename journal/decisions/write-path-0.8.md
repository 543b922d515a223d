# The write path after 0.7.0

**Problem.** From 0.6.2 to 0.7.0, the peak of `archive` fell from 219,000 to 155,000 writes a second, and write p99 when stopped rose from 29 to 46 ms. The targets were 220,000 and 25 ms.
On [400 servers](../measurements/full-size-0.7.0.md), sending took twice as long as computing.

**Result.** Both targets are missed. The median peak rose by 14%, within the noise of the runs, and a lightly loaded server sends 5 to 21% fewer packets. No protection, message or stored format changed.

**The limit.** At peak the 16 event loops use 12 to 13 cores, and the machine is 80% busy. 220,000 writes a second allow 58 µs of loop time for a write's three replicas. Without moves in the warm-up, 0.6.2 took 52, the start of this work 75 to 77, and its end 71 to 76.

## Method

Rates are from 32-core AMD EPYC virtual machines that ran nothing else, but whose hosts often withheld CPU time. Each benchmark had another machine, so only the figures of one row or table compare.
The workload is the first phases of `workloads/regressions.yaml`, and every run passed its promise checks. **Without moves** means `balancer: false` and no stops in the warm-up, so that all builds meet the same placement.
Shares are from async-profiler on five servers with a third of the shards, on 8 reserved cores of a busy machine with a shared disk.

## 0.7.0 against b749f30d

Four alternating runs, in their order. b749f30d also has all fixes since 0.7.0. **The ranges overlap in every row,** and in the one pair in which the host was quiet for both builds, 0.7.0 had the higher peak.

| | 0.7.0 | b749f30d |
|---|---|---|
| Peak writes, thousands a second | 107; 139; 139; 167 | 136; 157; 160; 163 |
| Write p99 when stopped, ms | 37; 36; 21; 25 | 31; 36; 21; 31 |
| Chunks moved under load, thousands a second | 19.4; 18.2; 22.8; 25.0 | 19.1; 22.2; 25.6; 24.5 |
| Write p99 meanwhile, ms | 114; 74; 60; 108 | 80; 65; 54; 61 |
| CPU-seconds that the run waited for its host | 55; 51; 13; 1 | 102; 27; 2; 6 |

Against their own parent and without moves, the changes below gave 168 and 184 thousand instead of 132 and 168. With other JVM options they gave 198 instead of 168, and 194 instead of 192.

## Where the loss came from

Without moves, 0.6.2 peaked at 223,000 and da505b46 at 167,000, in one run each. So the faster moves of 0.7.0 are not the cause. Moves in the warm-up cost both builds a quarter to two fifths of the peak.

The table has the loops' time for each write at peak, with 0.6.2 as 100, from one profile of each build. No single cause is large.

| Part | 0.6.2 | da505b46 | Change |
|---|---|---|---|
| All | 100 | 130 | |
| Invalidating the row cache | 0 | 6.8 | A bit set skips empty buckets |
| The rest of a store write, mostly the overlay's index | 4.5 | 7.8 | One hash for both, and primitive arrays |
| Chunk samples: updating and saving, with their store writes | 8.4 | 13.6 | |
| Commit witnesses | 0 | About 3 | |
| The last entry of each leadership, with its store write | 0 | 1.6 | Stored once for each batch |
| The second lookup of an absent key | 0 | 1.5 | |
| Checking a row's checksum at the leader | 0 | 0.9 | |

**The fixes between 0.7.0 and da505b46 cost nothing measurable.** In the one pair of runs whose peak met a quiet host, without moves, the two had 158,000 and 155,000 writes a second, and a p99 when stopped of 21 and 22 ms.
The memory accounting stayed below 0.4% of the loops. The syncs of the [manifest's tail](manifest-tail.md) run on other threads, and were not timed by themselves.

## What each change gained

The first three were timed only together, so the table gives shares of the loops' profile at peak.

| Change | Before | After | Cost |
|---|---|---|---|
| A bit for each bucket of the row cache | 3.6 to 5% | About 1% | 64 KiB. It gains nothing once most buckets are in use. |
| The overlay's index | 2 to 4% | About 1% | Four bytes for each write |
| One store write of the last entry for each batch, and no key sets for an entry of plain `SET`s | 1 to 2% | Below 0.7% | |
| The driver updates its slowest write only when that changes | | Not timed | It is in b749f30d's figures, and not in 0.7.0's |
| One connection for both directions | See below | | An idle connection stays open, as many as before |

### One connection for both directions

Nodes that start together open their connections simultaneously. Each then adopted the other's, so the directions stayed apart, and Linux acknowledged almost every message with a packet of its own.
The node with the higher id now sends over the connection on which it last received. That needs no agreement, so it also applies if the lower node runs 0.7.0.

A tie-break in the handshake was rejected by reasoning: a node cannot tell a simultaneous open from a peer that has given up a half-open connection.

These are TCP segments a second from each server, by `ss -ti`, with 10 leaders and 150 uniform writes of 1 KiB a second on each. Every cell is one run on 8 cores.

| Servers | Before: all; without data | After |
|---|---|---|
| 12, which the routers also poll | 2,168 and 2,140; 915 and 876 | 1,691; 420 |
| 12, idle | 796 and 783; 380 and 368 | 689; 277 |
| 17, which overloaded the cores | 1,379; 441 | 1,309; 336 |
| 17, idle | 344; 167 | 281; 106 |

Separate machines were not measured. Under that load one of the 12 servers sent about 300 appends, 300 replies to them, 165 results, 55 commit indexes, 35 read confirmations, 100 heartbeats and 30 messages of witnesses a second.
In a cluster of up to 16 servers, each router also asks for 146 logical times a second.

## Tried without adopting

All rows are without moves, with one or two runs each.

| Option | Peak, thousands a second | Why not |
|---|---|---|
| No commit witnesses, as a diagnosis | 180 and 184, against 169 and 188 | They are needed. The median write when stopped fell from 4.3 to 3.4 ms. |
| Ask the witnesses after 2 ms, however slowly they reply | 128 on a noisy host, and 181 | No gain |
| C2 compiles after a third to a fifth of the calls | 198 against 168 and 184; on the parent 168 against 132 and 168 | It only shortens the warm-up, and would compile more methods in all. That cost on small machines was not measured. |
| That, and a heap that begins at 512 MiB | 194 | Collections were a third as frequent, but took 13 ms instead of 8. p99 when stopped was 47 ms. |
| Huge pages, also for `malloc` | 153 and 163, against 135 and 161, on a noisy host | No gain shown |
| More inlining, with huge pages | 176 | The compilers took 4.7 cores. |
| Reno instead of BBR | 67 and 80 against 73, on a very noisy host | BBR's pacing rates were above 80 Gbit/s, so it delays nothing on loopback. |

## Wrong guesses

- The witnesses' wait for the third voter, as the cause of the lower peak.
- A stalled event loop, as the cause of the p99. In two runs of 10 s, nearly every 200 ms had a write of 30 to 100 ms, while the loops and log commits took over 22 ms once in all.

## What stands in the way

- **The profile is flat.** Applying is a third of the loops, system calls a sixth, and protobuf a tenth. The reads of the 5% of writes that are conditional take 7.5%, because all three replicas make them.
- **The peak phase begins 15 s after the first write,** while C2 still takes 2 to 2.8 cores.
- **A write to a tiny chunk also stores that chunk's sample,** which doubles the store's writes. A large chunk's sample seldom changes.
- **The p99 when stopped is not explained.** It varied from 20 to 47 ms among runs of one build. Each server collects about once a second for 5 to 6 ms, and the disk that all share completes 40,000 writes a second.
