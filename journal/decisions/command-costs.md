# What each data command costs

## Problem

The conditional writes, transactions and ranges had been timed only by their latency, on a shared machine. That hides a command whose work is out of
proportion to what it returns.

## Method

`scripts/measure-commands cli/target/shardfence` starts three servers without TLS, and runs each command from 64 clients on tags of their own, one request
at a time for each. It checks every result. The figure is the CPU time of all three servers for each operation, with the replication. RESP uses 64
connections, so it pays a system call and a router for each request, while the Java client batches. The machine had 32 cores and other work, so the
same case varies by a factor of two or three between runs. Compare rows of one run.

Before the change:

| Command | RESP: CPU-us | operations/s | Java: CPU-us | operations/s |
|---|---|---|---|---|
| GET, 100 B | 186.1 | 12185 | 17.6 | 58883 |
| STRLEN, 100 B | 206.0 | 11522 |  |  |
| TYPE, 100 B | 178.4 | 12837 | 16.0 | 71391 |
| SET, 100 B | 232.7 | 10703 | 40.1 | 36408 |
| SET IFEQ, 100 B | 314.5 | 7528 | 67.3 | 23609 |
| SET GET, 100 B | 310.2 | 8748 | 68.6 | 23149 |
| SETNX and GETDEL, 100 B | 570.2 | 4806 | 119.8 | 13524 |
| SETNX and DELIFEQ, 100 B | 594.2 | 4855 | 120.4 | 14184 |
| WATCH and EXEC, 100 B | 661.5 | 4798 | 88.7 | 18163 |
| GET, 100 kB | 587.2 | 3949 | 223.6 | 5563 |
| STRLEN, 100 kB | 463.8 | 6071 |  |  |
| TYPE, 100 kB | 303.5 | 8311 | 105.2 | 16629 |
| SET, 100 kB | 2113.4 | 2461 | 1617.9 | 2934 |
| SET IFEQ, 100 kB | 4138.4 | 1110 | 3334.7 | 1188 |
| SET GET, 100 kB | 4155.3 | 1012 | 3552.1 | 1422 |
| SETNX and GETDEL, 100 kB | 4013.7 | 1012 | 2607.6 | 1429 |
| SETNX and DELIFEQ, 100 kB | 6849.0 | 562 | 4526.0 | 953 |
| WATCH and EXEC, 100 kB | 2622.4 | 1913 | 1945.4 | 2246 |
| INCR | 318.8 | 11928 | 72.8 | 24163 |
| MSET, 2 keys | 316.3 | 10515 | 80.5 | 18173 |
| MGET, 2 keys | 406.5 | 7224 | 136.1 | 12156 |
| MSET, 100 keys | 2184.7 | 1763 | 1532.2 | 2136 |
| MGET, 100 keys | 5484.9 | 900 | 4595.9 | 908 |
| RANGE, 10 rows | 596.9 | 5680 | 291.6 | 9061 |
| RANGE REV, 10 rows | 464.5 | 7072 | 181.9 | 11317 |
| RANGE, 1000 rows | 4140.6 | 675 | 1964.3 | 1327 |
| RANGE REV, 1000 rows | 4176.1 | 699 | 2500.0 | 1332 |
| SCAN of a tag, 1000 keys | 3518.1 | 971 |  |  |
| DBSIZE | 530.8 | 6352 | 120.6 | 12886 |
| INFO | 93.1 | 27155 |  |  |

## The worst gap: `MGET` within a tag

Reading 100 keys cost three times as much as writing them to three replicas, and 46 us a key, where `RANGE` takes 2 us a row. Each conditional write is
within about twice a plain `SET`. The cause was the storage snapshot that made the read atomic. It passes through the writer
thread, and its iterator seeks each key without the row cache and the filters.

| Option | Result |
|---|---|
| Point reads on a RocksDB snapshot | Not built. It keeps the writer thread's round trip, and misses the row cache. |
| Point reads, valid if the shard applied no entry meanwhile | Not built. A busy shard would do nearly every uncached read twice. |
| **Point reads, valid if the tag's position was not written meanwhile; otherwise the snapshot** | Chosen |

Each shard counts writes in 256 counters by position, and every entry that is no batch of writes in one more. A damaged row or an oversized result also takes the
snapshot, which already reports both. A tag that is written during every read pays for both paths.

CPU-us for each operation, in three alternating runs:

| Case | Before | After |
|---|---|---|
| Java, 2 keys | 254, 165, 204 | 49, 30, 92 |
| Java, 100 keys | 4,358, 3,906, 3,844 | 407, 309, 505 |
| RESP, 2 keys | 718, 620, 672 | 412, 244, 622 |
| RESP, 100 keys | 5,564, 4,688, 5,131 | 1,074, 785, 1,545 |
| Java `GET`, which is unchanged | 41, 30, 43 | 46, 17, 75 |

These rows were all cached. Without the comparison of the counters, `TransactionTest.readOfATagIsOneInstantBesideWritesOfIt` fails.

## What remains

- A `RANGE` of 10 rows costs as much as 10 to 16 batched `GET`s, because each page opens a snapshot.
- `SET IFEQ` and `SET GET` of 100 kB cost twice a `SET`. The log carries the expected value, and every replica reads the old one.
- `TYPE` and `STRLEN` of a large row read its value.
