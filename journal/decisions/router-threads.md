# Router threads and read permits

## Problem

One event loop did all of a server's work, so eight cores served about 110,000 pipelined `GET`s or 130,000 `SET`s a second. The [row cache](row-cache.md) had halved the CPU time of a read without raising that.
A profile of the saturated loop, on a busy machine:

| Share of the loop | `GET`, 9.5 µs | `SET`, 12 µs |
|---|---|---|
| RESP, the routing client and the socket | 53% | 49% |
| The shard, Raft and the store's overlay or cache | 42% | 46% |

So moving the router elsewhere can at most double either rate. For 1,400,000 `GET`s a second the logic thread may spend 0.7 µs on each, which is what the lookup in the cache alone took.

## Each thread is a router

[Abandoned writes](abandoned-writes.md) rest on one rule: a router adopts a logical time only after a poll that shows every earlier close.

| Option | Verdict |
|---|---|
| Sockets on other threads, one routing client | No poll of the client's thread shows a close, so every adoption needs a round through all threads. It also leaves the client's quarter on the logic thread. |
| Independent routers behind `SO_REUSEPORT` | The argument stays as it is. But two scripts that half-close one after the other would meet different threads, and the second would be refused for a conflict with the first. It also lets two nodes share a port by mistake. |
| Start on the logic thread, and migrate busy connections | It keeps the latency of a light load. But a bulk loader is never idle, and the state of its proofs cannot move. |
| **Chosen:** a routing client and session for each thread; the logic thread accepts and keeps the sockets to other servers | |

A leader sees each thread as another router, so no message and no rule of a shard changed. Three things connect them:

- **The handover.** No thread polls a connection in the listener's backlog or on its way to a thread. So it takes along the logic thread's times, and its new thread's highest answered sequence, both from before a poll that found the listener empty.
  They count until that thread's first poll of it. After a stall of the logic thread, new connections stay there for a second, because only its monitor knows how long they may have waited.
- **Every thread gets every reply,** and so has recent times. Only a reply to its own request wakes it.
- **The limits are those of one router.** Memory has one queue and one overdraft, and each thread publishes its use in steps of 1/256 of the limit. Equal shares would have cut the read-ahead of a pipeline from 16 MiB to 2.
  Fetched routes and `SCAN` cursors are shared too, so the coordinators get no more requests.

Threads start with the connections that need them, so a server without RESP clients has none.

## Cached reads

A router thread sends the positions of a turn's `GET`s to the logic thread. Each shard confirms its leadership once, as for any read, and returns a permit with the storage id of each position.
The router thread then reads the row cache without a lock. A miss, a refusal or a wait of 50 ms turns the read into an ordinary one.

At the grant, the replica has applied every write that was acknowledged before the read began. It applies only committed writes, and each invalidates its key before it is acknowledged.
So whatever the cache holds later was the row's value at some moment of the read, even if the leader has since been deposed. The exception is a row that has left, so every entry other than a batch of writes revokes the shard's permits, which the reader checks after each lookup.

| Option | Why not |
|---|---|
| A lease | It needs clocks. |
| An immutable copy of the ownership for all threads | It changes thousands of times a second while tiny chunks move. With a lookup for each position, a read costs the logic thread 0.5 µs in all. |
| A read lock around the cache | A descheduled reader would stall the logic thread, and so heartbeats. |
| Always try the cache | A miss pays two confirmations. While most reads miss, only one in 64 tries. |

This helps only reads of shards that the router's own server leads. The others, and those of Java clients, still cross the logic thread of each server as protobuf messages.

## What went wrong

Both were found on real processes of a busy machine, after the simulator and the unit tests had passed.

| Fault | Cause | Fix |
|---|---|---|
| Of 1,500 scripts that wrote one key and half-closed, one after the other, 101 were refused. With one loop none was. | A router thread answered a write before the logic thread had adopted that reply's time, and the next script's handover was older. | Replies reach the threads only after the logic thread's next poll. None of 3,000 was then refused. |
| On an overloaded machine, `RespHalfCloseTest` still saw such a refusal. | A connection that was accepted during a stall stays on the logic thread, whose own replies did not wait for the poll. The simulator confirmed that race; 5,000 scripts on real processes without a stall did not show it. | Those replies wait too, once a router thread exists. |
| The [retry storm](backpressure.md) came back on servers that were pinned to one core after their start: 118 of 6,220 writes a second succeeded after the burst. | Each of eight threads admitted a whole router's minimum, and the logic thread got a ninth of the core. | The threads divide the limit, run at nice 3, and follow the present number of cores. Then 8,974 of 8,975 succeeded. The three were not tried apart. |

## Evidence

One seed in four of the simulator has two router threads on each server, which stall independently of their logic thread. `permits.pml` models permits, and `RouterThreadsTest` fails without the confirmation, and without the revocation.
On three real servers, 3.9 million checked operations, 95% of them reads of 4,096 skewed keys, ran through 43 reshards, each with a `SIGSTOP` of 1.5 s. No answer was stale, wrong or an error.
In 1,500 trials a client half-closed behind a `SET` and wrote its key on another connection, mostly while the server was paused. The first write never undid the second.

## What each change gained

[Performance](../../docs/performance.md#serving) has the result. These are single runs of 4 s on 8 cores of a quiet machine, two at a time on separate cores, so differences below 10% are not established.

| Thousands a second | `GET` | `SET` | The busiest thread under `SET`s |
|---|---|---|---|
| Router threads and permits | 1,005 | 169 | Logic, 88%; the store's writer, 75% |
| And C2's default inlining | 1,221 | 190 | 89%; 86% |
| And 4 compiler and 6 collector threads | 1,188 | 191 | 84%; 65% |
| And huge pages, with an initial heap of 1 GiB | 1,122 | 202 | 83%; 64% |

On a slower machine, the build before router threads (ca152eaf) and the one with them (8b475748) gave these, once each. The older one had a second less to warm up, and windows of 3 s against 6.

| Thousands a second | Before | After |
|---|---|---|
| `GET`, pipelined; one at a time | 89; 31 | 872; 147 |
| `SET`, pipelined; one at a time | 43; 13 | 114; 24 |
| One core, three runs side by side: `GET` | 87, 117, 118 | 73, 105, 132 |
| The same: `SET` | 34, 50, 53 | 35, 47, 50 |

The ranges on one core overlap, with medians 10% and 6% lower. The `SET`s are below the 169 above, and the later fixes were not timed apart from the change of machine, so a cost of theirs is not ruled out.

Threads without permits were timed only on a busy machine: with default inlining they reached 300,000 skewed `GET`s a second, and 894,000 with permits.
The table of recent writes became one array, and the overlay is indexed only once somebody reads it. They had taken 13% and 5% of the logic thread, and were not timed apart.

**No JVM option has become needless.** The limits on inlining cost a sixth of the reads and a tenth of the writes, but on one core they keep the [compiler from taking it](archive-performance.md), and the launcher cannot see a container's CPU quota. So they stay, and the manual names the override.

## What stands in the way

- **`GET`:** the seven router threads are over 90% busy, at 6.4 µs a read. A fifth of that is the socket's send, and a fifth the cache, mostly misses of the processor's caches. The rest is spread over parsing, ordering and accounting.
- **`SET`:** the logic thread takes 5.2 µs and the store's one writer 4.4 µs, half of that in the memtable's skip list. Shard loops alone would therefore gain at most a third, and were not built: 370,000 a second needs several writers too, and so several stores.
  With three replicas each server applies and stores every write, so the same two limits hold.
- **Reads of other servers' shards** keep the logic threads 95% busy at 165,000 a second on three servers. They need the sockets between servers on the router threads too. In a large cluster nearly all reads are of this kind.

## Shared keys

Pipelined writers of shared keys were to reach 0.8 of the throughput of private keys, without narrowing the [proofs](connection-proofs.md). That cannot be had.
A window of 200 `SET`s of 256 bytes arrives as 58 kB in one poll. Until 10 ms have passed, that is exactly what a closed socket with a paced backlog delivers, and [shorter proofs lost writes](../bugs/half-close-proofs.md).
Each window holds a conflict and replies are in order, so a window takes at least 10 ms longer. With private keys it takes 7 to 14 ms, which bounds the ratio at 0.4 to 0.6, and a faster server lowers it.

| Option | Why not |
|---|---|
| Order an unproved `SET` before the write that it conflicts with, and skip it | That is linearizable only while the other write is pending. Most have been acknowledged. |
| Ask the kernel for the state of the client's socket | It works only for clients on the same machine. |
| Take a short segment for the end of the sender's queue | It is only probable, and depends on the sender's TCP. |

The ratio was 0.33 on a busy machine, with windows of 57 to 65 ms, so up to half of that time could still be saved. A window below 16 KiB needs no proof. [marker-2](../bugs/marker-2.md) has the same cause, and stays open.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/architecture.md) has the outline.

One thread in each process, the logic thread, runs all shards and the sockets to other nodes and to Java clients. The logic reaches time, randomness, network and storage only through the
interfaces in `io.shardfence.protocol.env`, which the [simulator](../../docs/internals/simulation.md) replaces. All groups in a process share one [Raft log](../../runtime/storage/README.md#segmented-log), whose
group commit takes one fsync, or two for a group below three replicas, and one [RocksDB database](../../docs/internals/storage.md). Other threads do their I/O and plan the placement of replicas, and a second event loop carries table files. A `SET` reads nothing. Whatever another entry
reads is fetched before it is applied, while only its own shard pauses. A follower collects committed entries for 40 ms before it applies them.
Beyond a few cached lookups in each turn, reader threads fetch the rows. Control, data, bulk and table traffic have separate connections.
[Consensus](../../docs/internals/consensus.md) describes elections, [replica recovery](../../docs/internals/recovery.md) what a restart must prove, [histories](../../docs/concepts/histories.md) how a restart is told from a restore, and [formats](../../docs/reference/formats.md) what is stored.

A server with more than two cores serves its RESP connections on router threads: one fewer than its cores, and at most 8. The logic thread accepts each connection and hands it to the thread that has the fewest.
Each has its own routing client and session, so a shard's leader treats it as a separate router. They share the limits on memory and connections.

A router thread answers a `GET` from the row cache itself if its server leads the key's shard. For each batch of such reads the shard confirms its leadership, and grants a permit that any entry other than a write revokes.
So these reads are linearizable without a clock, as all others are. [The journal](router-threads.md) has the argument.

Each node's [pacer](../../docs/internals/transfers.md#the-pacer) limits copies, rebuilds and the scrub to a latency budget. A retried write is applied once; its
record travels with the chunk.
