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
