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

The new workload failed seed 42 at once, in the simulator's search for leaked rows. The extra key was in a scrub's cursor, which holds a key only when a step ends inside a tag. No simulated tag had had two rows before. The search now allows that one record.
