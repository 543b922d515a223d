# Copies go through the recipient's log, not through ingested table files

Replaced by [copy-by-files.md](copy-by-files.md) for copies of 1 MiB or more. Commit dbdb1c3 has this design.

## Problem

Each replica writes a copied row to its log, inserts it into the memtable on the event loop, and writes it again at a flush.
Ingesting sorted table files would write it once.

## First attempt: a prototype

Commit 60be104, reverted by f004bbf. The recipient's leader turns each scanned batch of 512 KiB or more into an SST file on a background
thread, makes one synced duplicate for each replica, and logs only the path and the chunk digests. Each replica ingests its duplicate
when it applies that entry. Later changes and small batches still use the log. It leaves out:

- **The network to the followers.** A local file copy stands in for it, so all replicas must share a file system. This flatters it.
- **Crash recovery.** An ingestion is durable at once, which breaks the rule that the store is exactly one checkpoint, and a replay
  finds its file gone.
- Lagging or new replicas, replica counts other than 3, the deletion of unclaimed files, and reporting a failed file write.
- The simulator's store, so no fault campaign ran on it.
- Files built by the donor, and ingestion off the event loop. Both might make it faster.

`bench --workload peer` with 512 MiB, two moves and 500 Zipf writes/s on an idle 32-core machine, alternating. Files need large
batches, so both sides had a fixed 16 MiB window and 4 MiB batches. The figures are from each cluster's second rebalance; the first,
on cold processes, is in brackets. Every run passed its checks.

| Chunks | Path | MiB/s | Write p99, ms | Server cores |
|---|---|---|---|---|
| 64 MiB | Log | 105, 145, 143 (53, 125, 99) | 135, 112, 135 | 9.3, 8.0, 8.5 |
| 64 MiB | Files | 173, 203, 202 (204, 125, 177) | 132, 83, 92 | 5.6, 6.3, 6.0 |
| 64 MiB | Log with the default window, one run | 114 (60) | 27 | 9.4 |
| 1 MiB | Log | 57, 54, 55 (40, 39, 41) | 17, 38, 45 | 7.4, 7.6, 7.4 |
| 1 MiB | Files | 52, 40, 45 (41, 36, 38) | 12, 21, 19 | 5.8, 6.1, 5.9 |

These runs preceded the fix of the log index's quadratic growth (336c4bf), which affected both sides. After it, the log with the default
window moved 64 MiB chunks at 136 to 159 MiB/s with a write p99 of 22 ms, on cold processes and 1 GiB.

## Second attempt: files shipped to every replica

Commit a5e6ee8, reverted by cc70b6f. Run it with `SHARDFENCE_NODE_OPTS=-Dshardfence.min_table_copy_bytes=1`.

- The donor sends its scan in pages, under the ordinary copy window, to the recipient's leader, which relays them to the other replicas.
- Each replica writes its own SST file of up to 32 MiB on a background thread, and computes the digests itself. A file from the donor
  would not do, because the key prefix differs between replicas.
- When all replicas have synced the file, the log gets only its id. Applying that entry ingests a hard link. The file stays until the
  next checkpoint, so a replay ingests it again. If it overlaps the memtable, its rows are put instead.
- If a replica is silent for 2 s, the copy goes on through the log.

It passed the promise checks in every run below, and in one with repeated reshards, stops, aborts, a backup, and `kill -9` of servers
and coordinators. Three gaps remain. A new or emptied replica that catches up through the log stops at an entry whose file it never got.
Finished files of aborted copies are not deleted. The simulator's store has no tables.

The two sides took turns, three times, on an idle 32-core machine: `bench --workload peer`, the default window, 500 Zipf writes/s, cold processes.

| Chunks | Moves at once | Log: MiB/s | Files: MiB/s | Log: write p99, ms | Files: write p99, ms |
|---|---|---|---|---|---|
| 16 KiB | 250 | 45, 36, 43 | 3.5, 3.6, 3.3 | 48, 53, 35 | 23, 190, 18 |
| 1 MiB | 2 | 74, 65, 74 | 47, 41, 35 | 14, 13, 12 | 11, 44, 39 |
| 1 MiB | 250 | 170, 170, 135 | 99, 111, 99 | 32, 46, 59 | 36, 57, 95 |
| 64 MiB | 2 | 134, 185, 169 | 231, 235, 282 | 58, 27, 34 | 92, 43, 45 |

The device wrote 6.2 bytes for each moved byte through the log, and 3.1 with files (one run each, 64 MiB chunks).

## Decision

The log stays. It is 12 times faster for small chunks and about 1.7 times faster for 1 MiB chunks, presumably because a file costs
several fsyncs and an ingestion on the event loop whatever its size.

Files are 1.4 times faster for 64 MiB chunks, so files above a size threshold would be the fastest combination. It was not adopted:
the log would no longer be enough to rebuild a replica, so Raft would need a way to fetch files or to force a snapshot, and a copy
would wait for the slowest replica instead of a quorum. Revisit it where chunks are large and the disk's bandwidth or wear is the limit.

## The surplus moves

One run of the prototype made about 40 moves where 4 balance the cluster, and runs above made up to 11 where 8 do, on both sides.
Shards reported chunk sizes once a second, so the balancer took a chunk that had just arrived for an empty one and moved it on.
A shard now reports them as soon as it has grown by 1% and 1 MiB.
