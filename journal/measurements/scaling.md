# Scaling

The [`archive` workload](../../docs/reference/bench.md#workloads), scaled with the cluster: for each shard 4,500 chunks, 150 writes a second, 0.625 move
slots and 3.3 MiB in large chunks. Every history on this page passed the checker. In the runs of this table no read or write failed.

**The figures from real machines on this page are of version 0.2.0, or of 0.1.0 where stated.** They predate the present store, copies and pacer. [Transfers](releases.md#transfers-of-050) has a later rate of moves on 400 servers.

![Time to safe by cluster size and fault](scaling.svg)

| Servers (machines in use) | 24 (30) | 100 (108) | 400 (415) | 400 (415) | 975 (1,000) |
|---|---|---|---|---|---|
| Commit | 46d82a7 | 46d82a7 | 46d82a7 | 336c4bf | 8960d6b |
| Shards / chunks | 24 / 108,000 | 100 / 450,000 | 400 / 1.8 million | 400 / 1.8 million | 1,000 / 4.5 million |
| Writes/s, offered and acknowledged | 3,600 | 15,000 | 60,000 | 60,000 | 150,000 |
| Commands for each fault | 48 | 48 | 48 | 24 to 30 | 24 to 30 |
| Time to safe in ms, p50 / max: no fault | 19 / 71 | 21 / 95 | 32 / 209 | 36 / 94 | 73 / 126 |
| step-down every 3 s | 15 / 51 | 19 / 110 | 26 / 178 | 41 / 291 | 86 / 271 |
| `kill -9` every 3 s | 40 / 119 | 38 / 456 | 64 / 421 | 56 / 393 | 124 / 688 |
| SIGSTOP every 3 s | 22 / 421 | 38 / 421 | 35 / 496 | 46 / 518 | 75 / 729 |
| Write p99 in ms, stopped / rebalancing | 59 / 69 | 51 / 121 | 44 / 66 | 44 / 52 | 84 / 86 |
| Peak writes/s, uniform keys | 29,000 | 95,000 | 158,000 | | |
| Moves/s by the balancer | 264 | 985 | 3,206 | 5,185 | 9,627 |
| MiB/s by the balancer | 0.1 | 5.6 | 21.6 | 10.5 | 12.4 |
| A 25% reshard under step-downs | 0.8 s | 1.3 s | 12.3 s | 10.2 s, 30.9 s | 23.9 s |
| Coordinator leader: cores, resident MiB | 0.45, 249 | 0.30, 257 | 0.18 (stopped), 288 | 0.63, 485 | 0.54, 701 |

- The last two columns are from version 0.1.0, with an earlier order of phases on colder JVMs, so compare them only with each other. From 400 servers
  to 1,000 machines the worst time to safe grows 0.9 to 1.8 times, within the target of 2. The median grows 1.6 to 2.2 times.
- The one-machine targets (25, 50, 100 and 500 ms) are missed here except the last. Every packet passes through a tunnel in user space.
- Moves grow nearly in step with the machines. Peak writes and a reshard's bytes do not. Most moved chunks are nearly empty, so the MiB/s row is not a capacity.
- The peak is a lower bound: it lasts 6 s, while a quarter of the shards hold nearly all chunks. At 400 servers it counts nine of the ten load machines.
- [The journal](../decisions/scaling.md) has each bottleneck, and the limit of one coordinator group.

## Other faults

| Cluster | Faults, with a step-down every 3 s | Time to safe, p50 / max |
|---|---|---|
| 24 servers, 1,200 writes/s (version 0.1.0) | 200 ms round trips, 1% loss, 10 Mbit/s a node | 611 / 1,593 ms of 25; the target is 3 s |
| 400 servers, 60,000 writes/s | Two servers restarting after a power loss and a `kill -9`, a partition of four, then 50 ms round trips with 1% loss | 70 / 764 ms of 40 |

The second run directly followed the RESP overload below. In its first 25 s, 590 of its 4 million operations timed out after 20 s. The cause is not established.

At 400 servers, `shardfence backup` stopped, saved 2.6 million rows (1.9 GiB) from all shards, verified them and started again in 21 s,
under load and step-downs.

## RESP at 400 routers

Every figure above uses the Java client. Through 400 routers each write reaches its shard as a packet of its own, which costs more CPU. RESP replies are in order, so one
overloaded shard delays every pipelined connection. Raise the load gradually after starting a large cluster on small machines.

| Full load through RESP | Write p50 | Failed operations |
|---|---|---|
| 100 servers, 28 s after their start | 68 to 122 ms | None |
| 400 servers, 28 s after their start, for 40 s | 10 to 31 s | About 19% |
| The next 21 s of that run, at nearly the full rate | 0.2 to 0.9 s | 0.2% |

## In the simulator

```sh
SHARDFENCE_OPTS=-Xmx16g shardfence simulate --scale 1000
```

This runs the production logic of five coordinators and 1,000 servers, with 10,000 shards and 10 million nearly empty chunks, under the [simulator's](../../docs/internals/simulation.md) invariants. Each message
occupies a coordinator for 65 µs plus 8 µs a KiB. For each phase it prints the simulated duration, and the real CPU time, longest turn and messages of the busiest coordinator.
The CPU time does not advance the simulated clock. These figures are of 0.7.0, from one run of 4 minutes on an overloaded machine of 32 cores:

| Phase | Simulated ms | CPU ms | Longest turn, ms | Messages | Sent kB |
|---|---|---|---|---|---|
| Formation, through a stop with cleanup | 14,993 | 5,882 | 262 | 151,377 | 624,893 |
| Idle | 2,000 | 202 | 13 | 10,502 | 77 |
| `status` | 2 | 80 | 79 | 10 | 0 |
| Health check | 436 | 110 | 45 | 4,590 | 53 |
| A topology change, until every server has it | 122 | 44 | 30 | 1,180 | 154 |
| 250 moves at once | 275 | 298 | 51 | 3,521 | 932 |
| A stop during moves | 17 | 25 | 11 | 211 | 241 |
| The same after a `kill -9` of the leader | 125 | 36 | 8 | 1,226 | 9 |
| Until all shards have accepted the new leader | 2,027 | 323 | 13 | 30,672 | 1,403 |

Empty chunks move as fast as the simulated network allows. The clock stands still within a turn, so the steps of `status` all run in one.
The simulated servers start together and so send their heartbeats together. The kill fell into such a burst, which delayed the election to 100 ms; with 60 or 210 servers that stop took 10 to 12 ms in six seeds.
[leader-at-scale.md](../decisions/leader-at-scale.md) has a measurement with a running clock.

## Method

One run for each column, with TLS. Each server has one virtual core and 4 GiB (the one whose model was read is an AMD EPYC; speeds differ by up to a factor of 2).
Five coordinators have 4 cores each. There are 1, 3, 10 and 20 load machines, each with its own keys and history, so the hottest key is
cooler than with one. Two of the 975 servers died by themselves during their run.

A third of the commands are aimed within 100 ms of the fault. They are too few for a p99, so the table gives the maximum. Latencies are those of
the load machine that also sends the commands. The others had ended before the final snapshots at 400 and 975 servers, and before the first reshard at 336c4bf.
At 400 servers and 46d82a7 that machine ran 10 to 30 s behind the fault script: its phases `stopped` and `rebalance` met one and four kills, its
phase `kill` 19 kills and 6 pauses, and its phase `pause` only 16 leader changes in place of 24.

```sh
shardfence init --dir D --hosts-file HOSTS --coordinator-hosts A,B,C,D,E --shards 400 --chunks 1800000 \
  --initial-shards 100 --max-concurrent-moves 250
shardfence bench --cluster D/cluster.yaml --workload workloads/scaling.yaml --loader-index I --loader-count 10 --start-at T
```

[`workloads/scaling.yaml`](../../workloads/scaling.yaml) has the phases. During `kill` and `pause`, a script on each coordinator signals its own
process at each multiple of 3 s at which `/v1/node` shows that it leads. It restarts a killed one at once, and resumes a paused one after 1.5 s.
