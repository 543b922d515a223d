# Scaling to 400 and 1,000 machines

The figures and method are in [journal/measurements/scaling.md](../measurements/scaling.md). This page has what broke on the way, in order.

## Cheap checks first

- **1,000 servers in the simulator.** From a start through a leader change to a stop, each server accounted for 242 messages and
  16.9 KB at 250 servers, and 219 messages and 16.5 KB at 1,000. Nothing in the logic is quadratic. `GrowthScenarioTest` keeps that.
- **400 server processes on one machine** (32 cores, 10,000 writes/s) showed only that 400 JVMs cannot warm up on 32 cores: the start
  took 103 s, the load average passed 250, and time to safe was 1.1 s at the median. The run was cut off while its history was being
  checked, so it has no verdict. A later run at 2,000 writes/s, for 30 s under step-downs, passed; time to safe was 0.4 s at the median.
  Neither check found either of the two real faults below.

## The JIT competes with the event loop on one core

On 24 one-core servers, `top` showed the optimizing compiler using nearly as much CPU as the event loop for the first minute. Running
the compiler threads at nice 19 raised moves from 250 to 546 a second and cut write p99 while rebalancing from 128 to 52 ms (one run
each). The default later became nice 5; see below.

## A quadratic log index (100 servers)

Under `kill -9` every 3 s, one stop took 3.9 s. The logs showed restarts of 5 to 10 s, so three of five coordinators were down at
once. First guess: no class archive. With one, a restart still took 7.8 s. Second guess: a cold page cache. `cat` read the log in 4 ms.
Class-loading timestamps then put 6.3 s inside log recovery, for a 24 MB log. fastutil's `size(n)` reallocates to exactly `n`, so every
append copied the group's whole index, on the live path too. After the fix, at four times the size, the worst stop under the same
fault took 393 ms. `GroupLogTest` bounds the allocation per append.

## Every router connects to every server at once (400 servers)

When 54,000 writes/s switched from the Java client to RESP, all 400 routers opened about 160,000 mutual-TLS connections at once. For about
40 s the median write took 10 s and 1.6% of one loader's writes timed out. No promise broke.

First guess: the machines' network, which sets up a tunnel to each peer on first use. The run was repeated on a fresh cluster while a
background probe kept the tunnels in use. It was worse: 260 to 2,400 writes/s per loader out of 6,000, and about half of the writes
failed, although cold JVMs and the probe itself confound that. A server's event loop had used 21 CPU-seconds in 57 s for a few
hundred handshakes, which pointed at the JDK's certificate path validation: pure Java, cold, and run by both sides.

All nodes present the same certificate, so `CachingTrustManager` now validates each distinct certificate once.

That did not cure it: on a fresh cluster (commit dd4fafe), loaders acknowledged 1,250 to 3,700 writes/s of their 6,000. Both guesses were wrong,
and two controls that should have come first showed it:

| Control | Result |
|---|---|
| One cold server on one core, routing 150 writes/s to 399 stand-in servers with TLS | All its handshakes cost about 2 CPU-seconds. The median write took 5 ms after 2 s. |
| 400 machines sending the routers' pattern over plain TCP, without the product | p99 318 ms in the first 5 s on the median machine; afterwards p50 3 to 5 ms on the three that were read. |

Sampling every machine's threads and TCP counters then showed that most servers had CPU to spare, and that two or three had none. Three things combine:

1. The workload begins with all rows on a quarter of the shards, so each of those takes 600 writes/s, or over 1,000 with a hot key. From 400 routers every
   write is a packet of its own, and the tunnels took 30% of those cores. The slowest of the 100 machines could not keep up while cold. Shard 23 stalled in two runs with different keys.
2. A saturated server stayed saturated. Its compiler, at nice 19, got under 2% of the core. And after 200 ms of silence each router suspected it,
   ignored the followers' hints to it, and alternated between those followers: a write that took 2.9 s caused 27 requests.
3. RESP replies are in order, and every connection soon has a write for that shard. So one slow shard stalls all pipelined connections, where the Java client loses only that shard's share.

| Change | Setting | Result |
|---|---|---|
| None | 400 cold servers, 40 s | 670 to 3,260 writes/s for each of eight loaders; no recovery |
| Compiler at nice 0 | The same | 880 to 5,990 for each of ten |
| Silence no longer makes a server suspected (kept) | `RoutingTest` | 7 requests in place of 27 |
| The same | 100 cold servers, 30 s, two runs of three loaders | Write p50 65 to 131 ms against 82 to 247 ms; the second pair of runs showed no difference. No write failed with or without it. |
| Compiler at nice 19, 5 and 0, with that change | The same (nice 0 once) | Slowest write 3.6, 5.1 and 5.7 s |
| Ask a follower with a separate probe, and keep the write waiting | `RoutingTest` | Also 7 requests, two of them to the leader in place of four. Not worth 70 more lines. |

The probe's run at 400 servers was void: a late file copy started two load runs at once. A limit on concurrent connects was written and dropped unmeasured, since
the controls had cleared the handshakes. A relay tier would batch a hot shard's packets, but doubles everyone else's, to save a cost that is peculiar to these tunnels.

With that change, the compiler at nice 5, and the [cheaper write path](write-path.md), the cold start at 400 is still an overload: seven of ten loaders reached 3,100 to 4,000 writes/s,
and three 940 to 1,960. Three donors stalled. The next 21 s carried the full rate, at medians of 0.2 to 0.9 s. What is left to try is failing a stalled shard's
operations early, so that they stop blocking pipelines, and warming a server up before it listens, as coordinators now do.

## 1,000 machines

Nothing new broke. Two machines were lost to the provider during the run, and one of them before the cluster had formed. Its three shards
waited for their founder, as designed, and `POST /v1/recover` on its peers released them.

The coordinator leader used about half a core at 4,100 moves/s, and each follower a quarter to a third, mostly for the reports and
heartbeats that go to every coordinator. The virtual network used more CPU on those machines than the coordinator did. The leader
changed five times between the start and the first phase, while 1,000 servers connected, and once more without a fault in the
`stopped` phase. Those were not diagnosed.

## Seen and not explained

- At 400 servers, around the end of a 14 s partition of four servers, about 0.8% of all writes (one shard's share) stalled for 13 s. All four
  shards had failed over and back. The stall ended when the network's settings were next pushed to every machine, so one machine may have
  kept the partition towards the clients only. If so, it shows a real limit: a shard leader that its followers can reach, but a client cannot,
  is unavailable to that client, because followers do not forward. It did not occur at 24 servers.
- Something similar recurred at 46d82a7: for 25 s, 0.1 to 1% of the Java clients' operations waited, and 590 timed out. It again ended as a partition healed, but began 16 s before
  that partition, within 2 s of a shard leader's power loss. Some last attempts could not connect after that server was back, and RESP writes had been timing out before the power
  loss, so a server that was still overloaded is the likelier cause. Nodes do not log won shard elections, which would have settled it.
  At 24 servers, new clients that met two dead servers waited at most 0.8 s.
- A 25% reshard took 1.6 s at 100 servers, 10 and 31 s at 400, and 24 s at 1,000. Its time is that of the slowest single copy, probably a
  64 MiB chunk under the copy window, so its bytes per second do not grow with the machines. The balancer's do. After the [window's change](copy-window.md) it took 0.8, 1.3 and 12 s at 24, 100 and 400 servers.
- The benchmark's own backup, which reads 8 shards at a time and checks each row, took 38 s at 400 shards and 113 s at 1,000. The `backup`
  command took 44 s for 1.6 GiB at 400, during the connection storm.

## Where one coordinator group saturates (reasoning from the figures above)

The leader's event loop is one thread. At 1,000 servers it used about 0.37 cores: 0.2 that a follower also uses, to take in 3,000 reports and
heartbeats a second and apply the log, and about 0.17 to drive 4,100 moves a second. That is roughly 0.15 ms of CPU per server and
second, and 55 µs per move. At 10 moves per server and second it reaches one core near 1,500 servers and 15,000 moves/s; with real chunks, which
move hundreds of times less often, near 5,000 servers. A leader change costs one directive and one report per shard, so 10,000 shards
would need about half a second of the new leader's time, although a stop waits only for the shards of committed moves, which go first.

For 10,000 machines:

1. Aggregate reports and heartbeats per zone, and send them to the leader only, with followers fed through the log once a second.
2. Send a new leader's directive only to shards that have a copy, or might have one. The fence matters only where a receipt is needed.
3. Send topology changes as deltas; the whole topology is sent to every server at each change.
4. Put routers behind a relay tier or give each a subset of the shards. A full mesh would be 100 million connections.
5. Only then split the position space among several coordinator groups. A stop becomes one hold in each, and is safe when all have answered,
   because no move crosses groups. A reshard across groups would need a two-phase commit, which is the real cost of that step.
