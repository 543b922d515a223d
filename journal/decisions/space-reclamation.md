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

## Second design: no tombstone until the files are gone

The design above is in e40c0ae.

### Problem

- An abort made each replica write about half of what it had staged, and donors compacted rows that they were about to unlink. RocksDB adds the bytes
  that a range tombstone covers to the size of the tombstone's file. The flush that made a deletion durable, which unlinking waits for, therefore also started compactions of that range.
- Unlinks ran during moves, and their discards delayed the log's fsync.
- A compaction drops nothing that any snapshot can see, so one long reader kept the ends of every range. The 1,025th range was forgotten.

### Options

Only the last was built. The others were compared by reading RocksDB's source.

| Option | Why not |
|---|---|
| Turn automatic compaction off during moves, and merge level 0 ourselves | It would silence a benchmark of a minute. A real rebalance takes hours, so the work would return as bursts. |
| A compaction picker of our own | Java's `compactFiles` neither moves a file nor cuts its output at the next level's files. |
| **Keep the range in the store's record, and have readers skip it** | Chosen. The record was already atomic with the batch, and snapshots already skipped its ranges. |

A point read now checks an immutable copy of the ranges before and after it reads. The second tombstone is gone, since the only one follows the unlinking, and only if rows remain.

For the ends of a range under a long reader:

| Option | Why not |
|---|---|
| Give the reader hard links to its files instead of a snapshot | It pins each file that compaction rewrites, which is ten times the overwritten bytes, on a disk that is 80% full. |
| Move the reader to a newer snapshot, and keep its changed rows aside | Needs a log of old rows on disk. It is the way to also free overwritten rows in other replicas, which remains undone. |
| **Rewrite the file at the end into 32 pieces, and unlink those within the range** | Chosen. It ignores snapshots, and no tombstone has to travel through the levels. |

### Figures

All are single runs on tmpfs, on 32 cores at a load average of 25 to 60, so only the bytes are results.

Three real servers with 1.6 GiB of rows and 1,000 small writes a second. A reshard is aborted after 1 GiB, and then run to its commit. MiB that each server flushed and compacted:

| In the 30 s after | e40c0ae | Now, three runs |
|---|---|---|
| The abort | 825, 707, 852 | 4, 6, 4; 6, 30, 56; 4, 4, 6 |
| The commit | 7, 7, 8 | 8, 33, 6; 66, 5, 5; 8, 8, 10 |

The third run had the new pacer. The 66 were an ordinary compaction of level 0, and one manual compaction of 26 MiB. Space was back 8 to 10 s after the abort, and 8 s after the commit, where e40c0ae took 12 and 6 s.

`StateStoreBenchmark reclaim` with 2 GiB, when reclamation was limited to 32 MiB/s:

| Deleted | 90% is back after, s | MiB written |
|---|---|---|
| One chunk of 64 MiB | 2.8 | 34, where the first design wrote 404 |
| Eight adjacent chunks | 2.4 | 32 |
| 4,096 ranges of 32 KiB, alternating with live ones | 13.1, where the first design took 6.8 at 128 MiB/s | 357 |
| The remaining 1.3 GiB | 7.2 | 0 |

Unlinks wait by `disableFileDeletions`. A low rate in the delete scheduler would not do, because it sleeps out its penalty whatever the rate becomes.
The effect of the wait, and of the 6 s over which the backlog goes, on write p99 was not measured by itself: the disk was shared.

### What failed, and wrong guesses

- **A donor in `StateStoreBenchmark move` compacts no less than before:** 206 to 235 MiB in 10 s, against 167 to 169. There its chunks go in key order, and what
  remains is the ordinary compaction of 1.5 MiB/s of overwrites, which goes on during moves. It can still rewrite a chunk that leaves a moment later.
- **RocksDB's file manager does not count ingested files.** The first version never saw that an aborted copy waited to be unlinked, and so did not free it when the disk filled.
  The store now adds up the obsolete files and the trash itself.
- **The merger of small files raced with the split,** by reasoning from one failed run of a test: it could join dead pieces to live ones before they were unlinked. A range is now
  retired only in a round that found nothing more to split.
- **A file that was ingested into a deleted range could vanish in a crash,** also in e40c0ae, because the durable record still listed the range. Replay repaired that. Now that a replica
  reports a copy without a flush, the store flushes the record first.
- **`lowerThreadPoolCPUPriority` had no effect in a node that runs as root.** Each listener call attaches the thread to the JVM, which sets its priority back.

## What donors compacted during a rebalance

RocksDB's log on six machines with half of `dense`, at 98269c03:

| Work | Cause | Change |
|---|---|---|
| Splits and fast unlinks between commits | The store inferred moves from exports and range deletions, which a follower sees only at commits. By reading. | Each replica reports its open moves. |
| Unlinks at a sixth of the backlog a second | Reaching the limit of deferral released everything. | Only the excess is due, within 20 s. |
| 15 to 35 MiB/s of garbage compaction, far into the next phase | One call could not be interrupted. Each rewrites about 250 MiB of upper levels, however small its range. | It is cancelled when moves begin, and needs a range of 12 MiB. |
| 20 to 25 MiB/s, also when stopped | Ordinary compaction of 2.2 MiB/s of writes | None |

In one later run, the sampled donor started no compaction of its own during the rebalance. The effect on write p99 is unknown: it had doubled for the stopped cluster in between. The work after the moves remains, at 0.5 to 1 GiB for 2 GiB moved.

**Obsolete files could stay for ever,** which one hung test showed. If a point read or a size estimate holds the last reference to a file list, RocksDB does not look for obsolete files until
the next flush. With an estimate running, that happened in 23 of 30 deletions. The monitor now makes it look. RocksDB also keeps a file until all older compactions have ended, so those get the rate of reclamation.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/disk-space.md) has the outline.

Freeing space loads the disk, so it waits while any replica of a server has an open move, and begins 2 s after the last one. Garbage beyond 4 GiB, or beyond an eighth of the free
space above 2.5 reserves, is unlinked during the moves, as fast as it arises.

| Garbage | How it is freed | 90% is back after |
|---|---|---|
| Moved rows, an aborted copy, a removed replica | Its files are unlinked over 5 s. A file that also holds other rows is split first. | 8 s for 1 to 2 GiB; on one core, 8 s after an abort and 11 s after a commit |
| Deleted rows, and rows overwritten with smaller values | The store samples four files a second, and compacts those that would shrink by a tenth, or by 1% on a nearly full disk. While users write, it rewrites up to 64 MiB a second. During moves it waits until less than 2.5 reserves are free. | For three quarters of 745 MiB: 5 s after deletes, and 10 to 13 s after overwrites. For three quarters of 12 GiB: 53 to 68 s after deletes. |
| Other old versions | Ordinary compaction keeps them near a tenth of the rows, and less on a disk that is short of space. | |

The times are from development builds of 0.5.0, on virtual machines with four cores, beside small writes (methods for [moved](space-reclamation.md) and [deleted rows](garbage-sampling.md)). The rows that remain must be rewritten, so the time grows with them.
