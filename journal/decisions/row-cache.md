# A row cache outside the heap

## Problem

For pipelined `GET`s of cached blocks, RocksDB's reader threads took 73% of a server's CPU time, a third of it in locks. A read cost 22 to 24 µs in all.

## Design

`RowCache` lies below the overlay, on the logic thread. Every change of a visible row passes through the overlay, so moves, restores and rebuilds need no code of their own. Leadership is confirmed before the store is asked, once for each shard and turn, as before.

| Change | Invalidation |
|---|---|
| A put or a deletion | Its index entry is cleared. |
| A range deletion | The range is recorded with the ring's position, and older records in it are invalid. Clearing everything would keep the cache empty during a rebalance. Beyond 4,096 ranges it does that. |
| An ingestion | The logic thread does not know the file's range. While the ingestion is in the overlay, the keys that it may change bypass the cache. Then its range and its failure record are invalidated. |
| Any of those during a read on another thread | The result is not added. A counter for each of 16,384 stripes, and one for ranges, show that. |

A read appends its record again if it is in the oldest quarter of the ring, or the oldest of a full bucket. The second rule came from a test that failed for some hash seeds: a full bucket evicted a key that was read often.

Each record has a CRC-32C, because followers apply conditional writes to these values, and a flipped bit would make the replicas differ.

| Option | Why not |
|---|---|
| RocksDB's row cache | It still needs the JNI call and a reader thread. |
| A map on the heap | Millions of objects for the collector, in a heap of 2 GiB |
| Add rows when they are written | Followers would fill it with rows that nobody reads. |
| Replace a cached row when it is written | Built first. With all rows cached, pipelined `SET`s fell from 88 to 114 thousand a second to 65 to 74. A profile gave the cache only 5% of the loop, so the rest was presumably the first touch of the ring's new pages. |

## Figures

One server of 8 cores on a quiet machine, a million rows of 256 bytes, 64 connections, three alternating runs of 2 s after 14 s of reads. Each cell is thousands a second, and CPU µs for each read.

| `GET` | Before | With the cache |
|---|---|---|
| Pipelined, skewed | 114, 107, 97 at 21.6, 22.2, 24.1 | 110, 110, 90 at 10.8, 11.0, 13.6 |
| Pipelined, uniform | 109, 105, 105 at 22.7, 24.3, 23.4 | 128, 91, 101 at 11.9, 16.6, 23.1 |
| Not pipelined | 23, 29, 28 at 60, 47, 48 | 32, 28, 24 at 33, 38, 43 |

So it halves the CPU time of a read, and **throughput did not rise**: the event loop was the limit before, and still is. A trial on 0.6.2 had doubled it, with every row cached by its write. The uniform runs were probably still filling the cache.

The loop's profile is flat. Of a skewed read: the RESP connection and its send 36%, the routing client's reply 12%, the shard's dispatch 10%, the cache 8%, misses 7%, and the shard's reply 8%.
The reflective check for unknown fields took 5%, and is now a direct one. More needed [several loops, and local reads that build no messages](router-threads.md).

Those runs still replaced cached rows on a write. With invalidation there are only two alternating runs on a busy machine, with 150,000 rows. A pipelined read took 10.7 and 15.4 µs of CPU time, against 29.3 and 37.1 without the cache.
The writes after them took 23.2 and 39.3 µs, against 32.4 and 37.3.

On real processes, 52,000 checked operations, 90% of them reads, ran through two reshards, a pause and a `kill -9` of all servers. No read was stale, and every row was right afterwards.

## Cost

An eighth of the store's budget, taken from the block cache, and at most a quarter of the heap limit, because the JVM limits direct buffers to that limit. Pages are allocated as rows are read. A write costs a hash, and one cache line once the cache has rows.
