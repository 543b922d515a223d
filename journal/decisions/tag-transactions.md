# Transactions on a tag, and ordered reads

## Problem

A trial as a payments application found three gaps. Eight workers applied 400 refunds with `GET` and `SET XX`, and 72 survived. A payment and its index could not
change together. And `SCAN MATCH index:{m5000}:2017-01*` took 2,793 calls and 177 s for one key, although a tag's rows are contiguous on disk.

[`WATCH` on one key](watch.md) closed the first gap. Its router reduced a transaction to two writes and derived every reply from the one previous row, which does not extend to `INCR`, `IFEQ` or several keys.

## One operation for all commands

| Option | Verdict |
|---|---|
| An operation kind for each command | Each needs its own case in the prefetch, the write record, the guard and the copy credit, and `MULTI` would need all of them again. |
| The router loops over `WATCH`, `GET` and a write | No change to the shard, but three round trips, and a hot counter starves a distant router. |
| **Chosen:** the shard runs a list of steps | `TransactionRun` is a pure function from rows to a result and the final rows. The shard, the read path and the RESP tests' fake share it. |

A step is one of the six existing kinds, with an optional expected value, an optional increment, and a flag to return the previous value. A step can join the one before it in a group, which has no
effect unless all of its steps match. That is `MSETNX`, also inside `MULTI`, and the Java client's `WriteBatch`. All keys have one position, so they are in one chunk, and the transaction is one part of one log entry.
A freeze and a backup's cut lie between entries, so neither needed a change.

## Applying once

A retry must get the first attempt's result, so the write record now holds the encoded result. It lists only the steps that did not match or that return a value, so that of an `MSET` is empty.

| Option for previous values | Verdict |
|---|---|
| Keep none, as before | A `GETDEL` whose reply a failover loses would destroy its value. |
| A cache in each replica's memory | It does not survive a restart or a move. |
| Count the bytes toward the eviction of sessions | One large value would make a router's other writes `UNKNOWN`. |
| **Chosen:** a budget of 4 MiB for each shard | Past it, the oldest results above 64 bytes are dropped, in log order and so alike on all replicas. Their records stay, so nothing applies twice. A counter's result is never dropped. |

The cost is that a returned value is written once more, with its session, and stays there until that router's next write to the shard.

## Checksums

Each written step carries its router's checksum into the row, and each returned value carries its row's checksum to the router. `IFEQ` and `INCR` are the first writes whose effect depends on a stored value: a replica
that read `11` for `10` would store a wrong sum under a valid checksum. So the prefetch checks every value, and a replica with a damaged one does not apply the entry, but reports itself damaged.

## Abandoned writes

A write waits in the guard's queue of each key that it writes or watches. All queues are in order of arrival, so there is no deadlock. One queue for each tag would have been less code, but an unconfirmed write would then delay, or
refuse, the writes of every other key of a hot tag.

A watch proves that its client still waited, but only for the watched keys. The first idea was to watch every written key implicitly. Then `WATCH a`, `SET b`, `MULTI`, `SET b` could never succeed, and a counter shared by all refunds would make them conflict.
So a transaction that writes an unwatched key needs a confirmation, as a plain write does. `watch.pml` still models one key; the simulator and `TransactionTest` cover several.

## Reads

`MGET` within a tag reads one storage snapshot, without a log entry. A shard returns at most 4 MiB. Earlier releases allowed 64 MiB, so above that size the router reads parts under a watch, and fails if a key was written meanwhile.

`RANGE` is `ScanKeys` with an end key, and `REV` needed a descending cursor through the store's overlay. A `SCAN` pattern selects a tag only if no wildcard precedes it, as in Valkey's cluster mode: `*{t}*` also matches `{u}{t}`, whose tag is `u`.

`DBSIZE` sums the [byte samples](chunk-sizes.md), in which each entry stands for a known number of rows. It gave 245,659 for 248,478 rows, 40% of them in one tag. A stored count would need a read for every `SET`.
Extrapolating from a scanned range of positions was rejected, because one large tag decides it.

## Checking

The Java checker judges one key at a time. It now also requires two keys that are only written together to be equal in every atomic read, snapshot and backup. It turns the increment that returned n into a `SET` of n that replaces n - 1,
and gives the unknown increments the missing values. The Python checker has its own versions of both.

The new workload failed seed 42 at once, in the simulator's search for leaked rows. The extra key was in a scrub's cursor, which holds a key only when a step ends inside a tag. No simulated tag had had two rows before. The search now ignores that field of a stored checkpoint.

## Speed

Three servers with three replicas ran on one 32-core machine at a load average of 30 to 75, so times differ by up to ten times between runs, and only larger gaps mean anything. Values are JSON of 200 bytes unless stated.
Each cell has the median microseconds for one command in two runs: alone, and in a batch of `depth` commands through one Jedis pipeline or as pending futures. A number after a name is its keys or rows. The ranges read from a tag of 100,000 rows.

| Command | Depth | RESP alone | RESP batch | Java alone | Java batch |
|---|---|---|---|---|---|
| GET | 200 | 4155, 768 | 80, 21 | 2376, 840 | 28, 29 |
| SET | 200 | 8946, 1946 | 46, 32 | 2955, 1921 | 30, 198 |
| SET IFEQ | 200 | 2384, 7312 | 69, 122 | 2823, 11891 | 66, 219 |
| SET IFEQ 100 KB | 20 | 4528, 13441 | 1716, 2259 | 4175, 6231 | 1484, 1946 |
| SET GET 100 KB | 20 | 4428, 5408 | 1661, 1702 | 8504, 4929 | 2078, 1211 |
| SETNX | 200 | 2031, 1631 | 40, 51 | 2043, 6893 | 217, 32 |
| GETDEL absent | 200 | 20503, 1572 | 44, 294 | 7738, 2472 | 295, 52 |
| DELIFEQ mismatch | 200 | 24319, 43691 | 207, 945 | 13628, 17582 | 364, 101 |
| INCR | 200 | 15520, 7097 | 298, 93 | 18754, 7440 | 244, 90 |
| INCR one key | 200 | 12200, 5937 | 75, 46 | 23633, 3887 | 14435, 47 |
| MSET 2 | 50 | 15595, 2250 | 507, 142 | 15421, 3088 | 450, 93 |
| MSETNX 2 | 50 | 13451, 2638 | 557, 161 | 15030, 10525 | 534, 206 |
| MGET tag 2 | 50 | 12583, 2076 | 899, 218 | 11154, 10080 | 789, 238 |
| MGET untagged 2 | 50 | 7131, 2802 | 242, 204 |  |  |
| MSET 1000 | 5 | 40030, 38150 | 18918, 17970 | 40489, 25221 | 23764, 8694 |
| MSETNX 1000 | 5 | 117655, 40495 | 74066, 27673 | 67671, 22003 | 42229, 20646 |
| MGET tag 1000 | 5 | 44987, 26679 | 20437, 11094 | 44355, 27208 | 16806, 17408 |
| MGET untagged 1000 | 5 | 44463, 19266 | 29351, 13951 |  |  |
| MGET same keys 2 | 50 | 8385, 1206 | 9042, 2334 |  |  |
| RANGE 10 | 50 | 7730, 4947 | 10279, 5035 | 13621, 4035 | 631, 217 |
| RANGE REV 10 | 50 | 9535, 1396 | 11630, 1796 | 9336, 1454 | 450, 157 |
| RANGE 10000 | 2 | 207816, 50253 | 178179, 44055 | 164137, 43821 | 122509, 35918 |
| RANGE REV 10000 | 2 | 210450, 53616 | 190122, 48767 | 161062, 80979 | 105382, 35569 |
| SCAN tag 10 | 50 | 12860, 13052 | 12819, 4806 |  |  |
| STRLEN 100 KB | 20 | 6789, 852 | 975, 517 |  |  |
| TYPE | 200 | 5989, 796 | 107, 56 |  |  |
| DBSIZE | 10 | 12324, 2599 | 8632, 5139 | 10544, 2393 | 2518, 412 |
| INFO | 10 | 561, 46 | 181, 16 |  |  |

The worst gap was the Java client's increments of one key, at 14,435 us each against 75 through RESP. Each waited for the commit of the one before it, while a router merges those that wait into one transaction.
Merging in the client would have tied together the cancellation of separate futures. Increments commute, so `KeyQueues` now releases consecutive ones together: the second run has 47 us.

One gap remains. A connection's `RANGE`, `SCAN` and `DBSIZE` wait for its earlier commands, and reads of one key wait for each other, so a pipeline of them is no faster than single commands.
