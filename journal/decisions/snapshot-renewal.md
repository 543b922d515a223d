# A long reader pins only its own range

## Problem

A RocksDB snapshot is a sequence number for the whole database. While one replica was backed up, exported or sent to a rebuild, compaction kept the old version of
every overwritten or deleted row of the server's other replicas. At 280 GiB a reader runs for hours.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A column family for each replica | Snapshots span column families. A database each [flushes 20 times slower](leveled-state-store.md). |
| Read from hard links to the range's files | That pins each file that compaction rewrites, ten times the overwritten bytes. It serves [another purpose](resumed-rebuilds.md), where it can be dropped. |
| Save the old row in the writer, before each overwrite | Each `SET` in the range would wait for a disk read on the one writer thread. |
| **Note the written keys. Each second, copy their old rows in the background, and take a new snapshot.** | Chosen. The old snapshot holds the rows until they are copied, so no write waits. |

The copies go under reserved keys of the same database. A second database would need its own memory, its own handling of full disks and damage, and its own reclamation.

## Bounds

- Renewal begins after 10 s, or after 1 s on a disk that is short of space. So the snapshots of chunk copies cost nothing.
- The first overwrite of a row in the range costs one read and one write, at low priority.
- The noted keys have at most 32 MiB. Beyond that the two snapshots are compared over the whole range, as they are over a tombstone's or an ingested file's range. That comparison is not paced.
- A copied row is on the disk twice until compaction drops the original. Deleting half of a shard during its backup would so have filled a nearly full disk. A renewal that does not fit
  is therefore given up, and that reader keeps its snapshot, and pins all ranges, until it ends.

## On real processes

One server with three shards and 745 MiB. A slowed `snapshot` reads one shard, and three quarters of all rows are overwritten with one byte within 10 s.

| Disk | Result |
|---|---|
| Large (one run, busy machine) | 90% of the other shards' garbage was back after 18.5 s, with the reader still open |
| 1,000 MiB (three runs) | Little or nothing was back after 60 s. The reader's own 185 MiB of changed rows do not fit twice, so this is presumably the case that is given up. No write was refused, and the snapshots ended normally. |

With 821 MiB on that small disk and half of the rows deleted during their own snapshot, no `SET` was refused, and 90% was back 12 to 16 s after it ended (three runs).

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/disk-space.md) has the outline.

A backup, export or rebuild keeps the rows of the range that it reads until it ends, also those that users overwrite, delete or move meanwhile. After its first 10 s it keeps
nothing of other ranges. For that the store copies each changed row of the range once. If those copies do not fit, it stops making them, and that reader keeps the
overwritten and deleted rows of all replicas of its server.

The source of a rebuild also keeps a **checkpoint**, from which it sends, also after a restart: hard links to the replica's files. It is deleted once the files that compaction
has replaced take a third of the space beyond 2.5 reserves.
