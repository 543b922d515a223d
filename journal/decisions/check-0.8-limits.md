# The check of 0.8.0 at the system's limits

A model ran 8b5df027 as separate processes, on 8 cores of a shared machine whose load average was 45 to 360 on 32 cores. Each figure is of one run, and no time here is a measurement of speed.

**No check found a lost row, a wrong answer, a false OK or a crash.** One kind of backup failed without a fault.

## An incremental backup of a dense cluster fails (extreme-1)

With 4,000 and with 10,000 shards on three servers, the second backup uploaded every shard and then failed, because no server answered. Peak resident memory rose from 0.8 to 1.6 GiB. The full backups before them succeeded. Both failures were at a load average above 200. A third run, with 4,000 shards on one server, passed.

That run's server had 107 `CollectParts` tasks and 1,819 threads at once. The job starts one such task for each 32 shards without a limit, and each starts threads of its own, which probably starve the event loop.
By reading, each also keeps every part of every layer of the base, so many layers could exhaust the heap. It was [fixed later](../bugs/extreme-1.md), as were the [long `SCAN` call](../bugs/slow-scan-call.md) and the [wrong `bytes_total`](../bugs/reshard-bytes-total.md) below.

## The hour on nearly full disks

This repeats [the hour of 0.7.0](final-check-0.7.0.md#an-hour-on-nearly-full-disks) with a later recorder. Five servers had ext4 disks of 1.5 GiB, with 1.7 GiB of rows in all, and a filler file of 8 to 12%. Their median use was 81 to 87%, and at most 90%; `status` counted up to 92%.
There were 456 faults, with 84 power failures and 13 empty or old disks, 1,206 coordinator terms, and a backup schedule of 30 s. For 20 minutes the dense cluster below took most of the cores.

**The checker failed the run again,** although it found no wrong answer in about 3.4 million operations, and no false OK among 258 stops and 103 aborts. It reported the following:

- The search for one of 48 groups of keys reached its limit, among many unknown writes, 3.5 minutes before the end. The counter's values at that point add up, but the rest of that group is unchecked.
- One `abort` request had no answer within 33 s, and five were answered after over 30 s. One `backup` outlasted the recorder's 240 s. The cases that it printed fell into those 20 minutes.

- **It did not end as balanced, as in 0.7.0.** Every replica was usable, but two servers were over 90%, and `status` said that no shard could take their chunks and stay at most 85% full. That is the documented rule. Only 210 chunks moved.
- The recorder skips its scrub and restore then, so they ran separately. The scrub reported no difference, and `health` passed. A last backup was restored into another cluster, where 110,000 keys equalled the last read.
- That last read reached its timeout of 60 s, without an error, before the other 6,500 keys.
- 128 backups to the repository committed. Four failed, all in those 20 minutes. Both runs of `backup --output` exited 75.

### Resident memory

One server was never killed. Its limits were 768 MiB of heap and 256 MiB for the store, and it ran without C2. These are medians in MiB, from native memory tracking, `mallinfo2` and RocksDB's properties.

| Minutes | 0 to 10 | 20 to 30 | 30 to 40 | 50 to 60 |
|---|---|---|---|---|
| Resident | 764 | 789 | 802 | 784 |
| Committed heap | 216 | 154 | 157 | 160 |
| Of that, live after a full collection | 30 | 33 | 36 | 37 |
| Direct buffers and other unsafe allocations | 103 | 102 | 109 | 112 |
| The rest of the JVM, committed | 176 | 181 | 183 | 184 |
| RocksDB's block cache, which was full within a minute | 192 | 192 | 192 | 192 |
| Other memory in use from `malloc` | 38 | 39 | 41 | 43 |
| Free memory that `malloc` keeps | 72 | 115 | 142 | 116 |

**The growth is G1's heap size and the free memory of `malloc`.** G1 committed between 114 and 435 MiB for a live heap of 28 to 38, so resident memory ranged from 663 to 1,001 MiB, which is more than the rise of 109 in 0.7.0.
The arenas grew from 361 to 477 MiB, mostly in one step, and fell to 439. Memtables stayed below 4 MiB and table readers at 1. Threads and descriptors had no trend.
The memory in use rose by about 30 MiB, partly in compiled code and the bounded records of writes. One hour cannot exclude a leak of that size. The full collection every five minutes also shrank the heap.

## The other limits

RESP writers compared each read, and a last read of all their keys, with what had been acknowledged. "Step-downs" came every 3 s.

| Subject | Run | Result |
|---|---|---|
| 4,000 shards with rows, 1.8 million chunks | 8 servers, 1 million rows, 44 reshards to all shards (about 176,000 runs), step-downs | All 44 committed. A full backup needed 29 attempts at its cut and 11 minutes. Its restore into 40 shards had the same 1,060,220 rows. |
| The same, with the servers short of processor time | Reshards of 20% and 5%, `SCAN`, a second backup | Stops took 1 to 2 s. One `abort` exited 75 after 29 s, and its job ended aborted. The 5% were at 29% after 90 s. One `SCAN` call took 44 s. The backup exited 75 after ten cuts. |
| A split of a fragmented map | 3 servers, 4,000 shards of one replica, about 80,000 runs, a hot chunk | It split to 3.6 million chunks, and no operation failed. `SCAN` returned 400,000 keys once each: in 32 s before, and in 69 s after it under step-downs. |
| Reshards after that split | Step-downs | An abort of 24,482 moves took 1.8 s. 5% committed in 25 s, with 3 failed operations. While a job ran, its `bytes_total` was up to 500 times too high. |
| A slow network | 6 servers, 256 chunks of 32 MiB, 20 Mbit/s for each node, step-downs | 14 stops met 199 to 232 moves, and took at most 0.09 s. 6 stops and 6 aborts of a reshard of 54 moves took at most 0.23 s. No commit fell into a hold. |
| Servers with 4 GiB of rows, 1.2 GiB on disk | `kill -9`, an empty disk, a drain, `node remove` | The largest replica, of 3.5 GiB, was rebuilt in 8 s. The drain took 16 s, and the removal 17. All 524,288 rows were right. After a kill during a comparison, `health` still waited for it. |
| Overload, Java | 135,000 writes a second, of which 25,000 succeeded; step-downs | `bench` passed. The others were `OVERLOADED`. Stops took up to 2.3 s. In the next 5 s no write failed, at a p99 of 118 ms. |
| Overload, RESP | 40,000 a second, of which 10,800 succeeded | `bench` passed. About 11,000 operations failed, and 763,000 were not sent. In the next 5 s none failed, at a p99 of 20 ms. |
| Years of commands | 62,766 stops, 8,130 jobs, 2,552 terms; then each coordinator on an empty disk, and a kill of all nodes | Each time, 2,877 retries had their first outcome, and 6,924 aborted jobs were aborted. A coordinator had 47 MiB, and was rebuilt in 4 s. `audit` took 31 s for 145,621 commands. By reading, terms last for 200 years at one every 3 s. |
| 716 backups | 258 merges, reshards, step-downs; 32 layers at most, 64,423 files | 213 exports and differences equalled a model of the rows, also after prunes of 239 and 437 backups. So did a restore. |
| Limits of the data API | Keys, values, arguments, transactions, watches, replies, patterns and counters, at the limit and above, through RESP and Java | Each was accepted, and refused without an effect above it. A transaction may return slightly more than 1 MiB. With 20,000 descriptors, a router took 9,986 connections. |
| The largest rows, and a tag of 100,000 keys | `import`, `export`, a reshard, both kinds of backup, and their restores | All exports were equal. `import` refused one more byte. A live export of a million named keys was ended after 100 s. |
| Limits of commands | Ids, 64 jobs, 1,024 rules, the HTTP body, the keys file and five settings | Each was accepted, and refused above it. |

Not run: chunks of 64 MiB, larger servers, delay or loss on the slow links, S3, TLS, the limits on users, nodes and holds, and ten times the layers.
