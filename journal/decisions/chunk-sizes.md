# Chunk sizes come from a byte sample

## Problem

Every `SET` read the row that it replaced, to keep each chunk's byte count and checksum exact. Beyond memory that is a disk read for each
overwrite on each replica. The result also arrived after the write, so it could not go into the same batch. The balancer still needs sizes.

## Options

| Option | Verdict |
|---|---|
| Ask the store for the approximate size of each range (the first idea; TiKV does this) | It counts old versions until a compaction, so under skewed overwrites a small shard's size swings with the compaction cycle, and the balancer would move chunks for that noise. It counts compressed blocks, so it is 0 for tiny chunks, and differs between replicas. Not built. |
| Count written bytes, and rescan a chunk when they pass a quarter of its size | Reads four bytes for each one written, and lags behind an import. Not built. |
| Read the first 256 KiB of a chunk, and extrapolate by position | Stable, but all keys of a `{tag}` have one position, so a large tag is either missed or multiplied. A new leader would read 1.1 GiB for a shard of 4,500 chunks. Not built. |
| A sample of rows, chosen by key hash with probability proportional to size (the idea of FoundationDB's byte sample) | Chosen. |

## Decision

Each chunk has its own sampling level, which rises when its sample outgrows its share of the replica's 262,144 entries (4 to 512 a chunk).
A write looks its key's hash up in the sample, so it needs no old value. The estimate is a function of the live rows: it ignores
overwrites and compactions, is equal on all replicas, and travels with the chunk. A chunk with no more rows than its share is counted exactly.

| Entries for each chunk | When | Error for one chunk, RMS | Bias |
|---|---|---|---|
| 512 | Up to 512 chunks a shard | 4.9 to 6.0% | under 0.7% |
| 58 | 4,500 chunks a shard | 15 to 17% | under 1.3% |

Each row is from 300 random chunks each of 32,768, 50,000 and 65,536 rows of 1,050 bytes. The errors of chunks are independent, so a shard of 16
full chunks is off by about 1.5%, and one of 4,500 by 0.25%.

The level never falls, so a chunk that shrinks a thousandfold may be estimated as empty until it grows again. Nothing but the balancer and
progress reports uses the estimate. Whether a chunk can be skipped in a scan is decided by a separate, exact fact: whether a row was ever written to it.

## What was lost

The additive checksum of a chunk went with the exact count. It compared the recipient's rows with the donor's at the freeze, independently
of the stream. Now each table file and each batch has its own checksum, the cursor keeps them gapless, and the simulator compares all rows
on every replica of the recipient at every commit, which the checksum of the leader never did.

## Row format

Rows stay bare values. An incremental backup could use a stamp in each row, but it would also need tombstones that outlive compaction
and travel with chunks, and it would still scan every row, because keys are hashed. Comparing row digests with the previous backup's
needs neither, finds deletes, and is indifferent to moves.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/copies.md) has the outline.

A write does not read the row that it replaces, so sizes come from a sample of each chunk's rows. A row counts as its key and its [stored value](../../runtime/storage/README.md#rows) plus 8 bytes,
before compression. A chunk of few rows is counted exactly: up to 512 rows, or 58 on a shard of 4,500 chunks. For a larger one the error
is about 6% and 16%, and for a shard it shrinks with the square root of its chunk count.
