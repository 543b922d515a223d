# The cost of faults in releases 0.1.0 and 0.2.0

No fault here lost an acknowledged write or caused a wrong answer. The figures are of 0.2.0, or of 0.1.0 where stated. Later releases differ in three ways that affect them: the router answers with an
error after 1.8 s instead of 10 s, a node with a full disk or a corrupt log does not exit, and replicas catch up by retained logs and table files.

## On one machine

`python3 -m blackbox --scenario NAME`, run in `verification/`, runs the faults of each row. The cluster has three coordinators, three servers, eight shards,
TLS and a few MiB of rows. Clients send about 1,000 operations a second, during reshards, aborts, backups and a
`step-down` every 3 s. Scenario `bulk` adds 100 MiB of rows and up to 16 MiB/s of writes.

Each figure is the worst of its count, at commit 155fd89, with seed 918447 and default settings. Three scenarios ran at a time, which
saturated their 8 AMD EPYC cores. Starting a JVM dominates the recovery times, and a stop's time includes its retries and any start of
the CLI. Deep pipelines are left out, and so are requests to the faulty node: a killed node closes their connections and a paused one delays them.

| Fault | Scenario, count | Slowest read or write | Error replies | Slowest stop | Recovery after the restart or SIGCONT |
|---|---|---|---|---|---|
| `kill -9` of the coordinator leader | `crashes`, 4 | 0.8 s | none | 0.2 s | 4.6 s |
| `kill -9` of a server | `crashes`, 4 | 0.8 s | none | 3.7 s | 4.6 s |
| The same under bulk writes | `bulk`, 3 | 2.1 s | none | 1.9 s | 15.4 s |
| SIGSTOP of the coordinator leader, 2 to 5 s | `crashes`, 4 | 0.6 s | none | 0.5 s | 0.4 s |
| SIGSTOP of a server, 2 to 5 s | `crashes`, 4 | 1.7 s | none | 1.3 s | 0.4 s |
| SIGSTOP of two servers for 11 s | `bulk`, 1 | until SIGCONT | after the router's timeout | 0.7 s | 0.3 s |
| Rolling restart with SIGTERM | `crashes`, 6 nodes | 1.3 s | none | 1.1 s | 4.4 s a node |
| `kill -9` of every process | `crashes`, 4; `bulk`, 3 | until recovery | connections close | 9.4 s | 11.6 s |
| Every coordinator down for 15 s, during moves | `crashes`, 1 | 10 s, on frozen chunks | 1 of 9,438 | 17.4 s | 2.9 s |
| No coordinator quorum for 10 minutes under a hold, with a server restart | `no-quorum`, 1 | 0.9 s | none of 354,639 | `retryable` until the quorum returns | 2.9 s |
| Empty disk of the coordinator leader | `disks`, 2 | 0.4 s | none | 0.2 s | 3.2 s |
| Empty disk of a server | `disks`, 2 | 0.5 s | none | 1.0 s | 5.4 s |
| Corrupt log of a server, which exited and got an empty disk | `bulk`, 1 | 1.1 s | none | 0.1 s | 12.1 s |
| Old or empty disk of a coordinator, while the only current replica is paused | `disks`, 4 | 7.1 s | none | until SIGCONT | 2.6 s |
| The same for a server | `disks`, 4 | until SIGCONT | after the router's timeout | 0.1 s | 2.3 s |
| Nearly full disk of a server | `full-disk`, 1 | 0.3 s | none | 1.3 s | |
| Full disk of the coordinator leader | `full-disk`, 1 | 0.4 s | none | 0.2 s | 2.9 s |
| Full disk of a server | `full-disk`, 1 | 1.0 s | none | 2.2 s | 5.3 s |

| Change (scenario `membership`) | Slowest read or write | Error replies | Slowest stop | Duration |
|---|---|---|---|---|
| `node add` | 0.7 s | none | 2.2 s | 6.2 s |
| `node replace` of a live or dead server | 1.0 s | none | 2.4 s | 8.0 s |
| `node replace` of a live or dead coordinator leader | 0.8 s | none | 0.9 s | 6.0 s |
| `node remove` of a live server | 0.8 s | none | 0.1 s | 4.5 s |
| `shard add`, until the new shards own chunks | 0.9 s | none | 1.5 s | 3.1 s |
| `drain` of one shard | 0.7 s | none | 0.2 s | 0.9 s |
| Permanent loss of a server, with a repair timeout of 10 s | 0.9 s | none | 1.3 s | 15.6 s |

## On 30 machines

Five coordinators and 24 one-core servers with TLS, under a step-down every 3 s, stops, aborts and backups. No run broke a promise.
The table is of version 0.1.0, and its first six rows are from one `bench` run at 3,600 writes/s. Write p99 is that of the worst 200 ms window among those sampled every 2 s, so it can miss a stall.

| Fault | Cost |
|---|---|
| Two-way partition of 2 coordinators and 6 servers, 12 s | write p99 0.2 s |
| One-way partitions of 2 coordinators and 2 servers, 10 s each way | write p99 up to 2.4 s |
| Clocks stepped by +7 and -6 minutes | none seen |
| Power loss of one server, or of one coordinator | write p99 under 0.1 s |
| Power loss of every machine for 6 s | full service about 18 s after the restart; 3,956 operations failed or ended `UNKNOWN`; no acknowledged write was lost |
| A destroyed server, with a repair timeout of 30 s | write p99 under 0.1 s; its replicas were rebuilt elsewhere |
| 200 ms round trips, 1% loss, 10 Mbit/s a node | write p99 1.0 s; slowest stop 1.6 s |
| `restore` of 17 MiB during a partition and a power loss | 5 s; every row equal to the original |

`python3 -m blackbox --cluster FILE` passed at commit 46d82a7 in one run of 190 s, with partitions, clock steps, pauses, packet loss, slow disks, two power
losses of every node and a destroyed server: 383,000 operations, 62 acknowledged stops, 86 aborts, 9 backups and a restore. Its slowest operation took 15 s, and its slowest stop 7.7 s.

## Overload

Scenario `overload` offers twice the sustainable rate of 256-byte writes for 30 s on 360 connections. The rows below are from routers that refused the excess instead. The second is from commit 170b0a7, without other scenarios on the 8 cores.

| Sustainable writes/s | Acknowledged writes/s under overload | `OVERLOADED` | `UNKNOWN` | Slowest read or write | Slowest stop | Largest process |
|---|---|---|---|---|---|---|
| 25,000 | 32,000 | 29% | 0 | 3.3 s | 1.7 s | 705 MiB |
| 87,000 | 111,000 | 34% | 0 | 2.3 s | 0.7 s | 851 MiB |
