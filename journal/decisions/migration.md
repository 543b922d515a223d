# Migrating data directories to format 3

## Problem

Release 0.2.0 (dbdb1c3) stored a generation in every key, a shard's sessions in its checkpoint, digests in place of byte samples, and a copy's changes by
index. Its log could be a second RocksDB. Rows did not change. Its directories must open whole, after a kill at any moment, without a second copy of the data.

## Options

| Option | Why not |
|---|---|
| Start empty and take snapshots from peers | The peer protocol changed, so all nodes upgrade together and no peer has new data. A shard may have one replica. |
| Backup and restore | It needs a second copy, and loses jobs, holds and history. |
| Copy into a new database | A second copy. |
| Move generations by exporting and ingesting table files | Less write amplification, but an export ends at each table prefix, and a coordinator has one for nearly every key. Not built. |
| **Chosen:** in place, in durable pages, before the node starts | |

## Decisions

- **No progress file.** Each step is visible in the data: the name of the old log's directory, a negated generation in the Raft checkpoint, and the
  presence of a shard's old checkpoint. The negation is needed because generation 63 staged its snapshots in generation 0. Sampling saves whole
  chunks, and continues after the last.
- **No table partitioning while it runs.** Old extents and session floors differ in their first 9 bytes, so each would get a file.
- **Log entries stay as they are.** Replicas are migrated at different indexes, so the old entries must have the same effect on the new code. Byte samples
  and `last_use` may differ between replicas; the order of sessions does not, and only estimates depend on samples.
- **One known difference.** The recipient no longer compares whole-copy checksums, so an old `Prepare` with a wrong one is replayed as accepted. That needs a
  copy that was corrupt, in the seconds between its `Prepare` and its restart.

## A full disk

3 million incompressible rows of 1 KiB, 700,000 of them overwritten, in one replica of generation 1: the worst case, in which every row is rewritten. The
directory held 3,944 MiB, on ext4 in a loop device. The machine's load average was about 60 on 32 cores, so the times are upper bounds.

| Version | Disk | Result |
|---|---|---|
| Pages as fast as they flush | 87% full | The disk was full after 3 s, and stayed so. |
| Each page waits 12 s × its share of the free space | 87% full | The same. The guess that the pages alone outran reclamation was wrong. |
| Also waits while the compaction debt exceeds the free space | 87% full | 107 s. The disk was briefly full, and recovered. |
| The same | 50% full, the most that 0.2.0 fills | 74 s, and 989 MiB of extra space at the peak |
| The same, with `kill -9` every 5 s (19 times) | 50% full | 98 s, and 916 MiB |

The old database had six level 0 files of 65 MB, whose first compaction needs all of that space at once. Each page added a file to it, until it could never
fit. The directory ended at about 3,280 MiB, and every row was read back after the first and the last of the successful runs.

At about 50 MiB/s, a replica of 280 GiB that has ever installed a snapshot takes about 1.5 hours. Any other is only read: a server with 170 MiB of rows took 0.9 s.

## Evidence

- `MigrationTest` and `UpgradeTest` use a cluster that 0.2.0 wrote and that was killed under writes, in a reshard and in a snapshot. Garbage ranges and
  generation 63 are derived from it, and format 1 by changing its version.
- `UpgradeTest` also starts killed clusters of 0.3.0, 0.5.0 and 0.6.0. The last has the sync markers of 20 bytes and no manifest marker, and adds about 14 s.
- Run once, outside the tests: a cluster killed in a restore of 600,000 rows was migrated, resumed the restore and had every row. Release 0.2.0 refuses a migrated and a half-migrated directory.
- Likewise: after 21 commands, among them stops, reshards, drains, pauses and aborts, `audit`, `history`, `jobs`, `moves`, the rules and the settings were equal on 0.2.0 (but
  for new fields), after the migration, and after deleting `state/` so that the new code replayed every log from its first entry.

Commit fc18e95 is the last with the RocksDB log store, and dbdb1c3 has the old state store.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/reference/formats.md) has the outline.

A node migrates an older directory in place, before it opens its ports. It first runs both stores in the subdirectory `migration-check`. If that fails,
it exits and the previous release still starts. Afterwards earlier releases refuse the directory, so the way back is a [backup](../../docs/operating/backup.md).

From versions 3 to 7, only `identity.properties` changes: the first start adds the history id of the stored topology. From version 1 or 2 the following steps run, while `format_version` is `3-migrating`. A node that is
killed continues where it was.

| Step | Costs |
|---|---|
| A RocksDB log becomes a segmented one. | A second copy of the log |
| The keys of a replica that once installed a Raft snapshot move to a new prefix. An unfinished snapshot is deleted. | One rewrite of that replica, which frees space as it goes. It slows down or waits while the disk is nearly full. |
| A shard's extents, sessions and changed keys move to their present tables, and its chunk sizes are sampled. | One read of every row |

Log entries are kept as they are. Table files are compressed and partitioned as compaction rewrites them.
