# Giving back the space of deleted ranges

## Problem

A moved or aborted chunk must free its space within seconds, also on an idle or full node. RocksDB compacts only as data arrives, and a compaction
reads every deleted row, which for a 280 GiB replica takes many minutes. Small moves also delete 10,000 tiny ranges a second, and each range tombstone
in the memtable makes the next read sort them all again.

## Unlinking is unsafe in four ways

`deleteFilesInRanges` removes every file below level 0 that lies within a range, whatever it holds.

| Hazard | Guard |
|---|---|
| A crash restores a state from before the deletion | Unlink only once the deletion is durable. |
| An older snapshot loses its rows | Wait for the snapshots that overlap the range. Others do not delay it. |
| Later writes to the range are lost | Each write and ingestion cuts its keys out of the range. |
| The tombstone's own file is unlinked, and rows in the files at both ends come back | Write a second tombstone to the memtable first. Newer snapshots hide the range themselves, and a record repeats the tombstone after a crash. |

The usual order, unlinking first and the tombstone second, avoids the fourth but has the first. Choosing files by their sequence numbers races with
compactions. A compaction picker of our own would remove that race, but Java's `compactFiles` cannot move a file without rewriting it.

## Small ranges and the ends of large ones

The writer thread reads up to 128 rows of a range. If that is all, it deletes them by key, and for an empty range it writes nothing.
Small ranges are compacted where their garbage adds up to 1/16 of a file, and so is what unlinking leaves of a large one. That waits,
because in a run of moves the next chunk completes the file at the end. `max_compaction_bytes` is 5 files, which keeps the upper levels' files
narrow, since a tombstone takes its whole file down through each level.

`StateStoreBenchmark reclaim` and `tiny` at commit e7123f1, where it waited for one round of 2 s, on an idle 32-core machine, with 2 GiB under one storage id:

| Deleted | 90% is back after, s | MiB written |
|---|---|---|
| One chunk of 64 MiB | 4.1, 3.0, 4.3 | 32 |
| Eight adjacent chunks | 3.2, 3.3, 3.4 | 32 |
| 4,096 ranges of 32 KiB, alternating with live ones | 4.5, 5.9, 5.0 | 388 |
| The remaining 1.3 GiB | 3.9, 3.3, 3.3 | 1 |

| Cached reads | p50, µs | p99, µs |
|---|---|---|
| Alone | 5.2, 5.9, 5.0 | 12, 15, 11 |
| Beside 10,000 range deletions a second | 7.2, 11.3, 7.7 | 18, 67, 51 |

So the deletions do cost a cached read 2 to 5 µs. The cause was not isolated; they share the block cache and the overlay. Reads from the disk, at 250 µs, did not change.

Unlinks go through RocksDB's delete scheduler, in steps of 4 MiB at 256 MiB/s or the backlog over 3 s, because unlinking 64 MiB at once delayed the log's fsync by 10 to 20 ms.

## What failed

- **Compacting the ends after one round was too eager.** On `dense` under load a donor compacted 600 to 1,000 MiB every 10 s, several times what it freed. The ends now wait
  for two rounds without any new large deletion, unless they hold 5% of the free space. One run of the four cases
  above then took 9.9, 3.0, 6.8 and 4.5 s on a busy machine. The single chunk needed 404 MiB of compaction, and has no margin against the target of 10 s.
- **A damaged file was never removed.** Compaction cannot read it, and the first write after the replica's deletion cut the range, so it could not be unlinked
  either. Level 0 then grew until writes stalled. The writer now unlinks such a file directly after the deletion.
- **A completely full disk stayed full.** A round began with a flush, which failed for ever, so ranges that were already durable were not unlinked. Each retry of a flush now unlinks first.
- **`DEL` on a nearly full disk freed nothing,** by reasoning: no further writes arrive to push the tombstones down. Such a node merges all levels, a slice at a time, for at most half of the time.
