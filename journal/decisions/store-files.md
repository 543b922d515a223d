# Whole replicas travel as the store's files

## Problem

A rebuild read every row, wrote it into a new table file and decoded that file again. With JSON payments that took 16 CPU-s for each GiB, and a dead server was repaired at 180 MiB/s while 30 of 32 cores were idle.
A trial that sent RocksDB's own files took 0.42 CPU-s. [An earlier entry](resumed-rebuilds.md) had rejected that by reasoning, because an ordinary ingestion replaces sequence numbers. RocksDB's `allow_db_generated_files` keeps them.

## Options

Only the last was built. The first is the trial's design, and the reasons against it come from that trial and from RocksDB's ingestion job.

| Option | Verdict |
|---|---|
| Send the files of all levels | Overlapping files need one call, and the top level spans the whole replica. So nothing is ingested before the last byte: no resumption, and one call for 3,000 files. On an empty server the upper levels land in level 0 and stall its writes. The source must first compact level 0. And a file that the source once ingested has its sequence number only in the manifest, so it would arrive *below* the rows that it overrides. |
| Compact the source into its last level first | Rewrites every row, as an export does |
| Compact the upper levels of a checkpoint into one | `compactFiles` does not cut at the boundaries of the level below, so the overlaps still form one chain |
| **One bottom file as it is, and the upper entries of its range as a small new file** | Chosen. The pages, their recorded key and the checkpoint stay as they were. The small file is ingested in the ordinary way, and so gets a later sequence number. It costs an export of about a tenth of the rows. |

The upper entries include deletions, which the iterator of RocksJava's `SstFileReader` hides. The library exports `SstFileReader::NewTableIterator`, which shows them, and `RocksExtensions` calls it through JNA.
No iterator shows range tombstones, so `RangeTombstones` parses their block. A page that one overlaps is exported as rows. They are rare, because the store unlinks moved chunks and writes a tombstone only for the rest.

The base is read once, into memory, and RocksDB verifies that copy. Sending it from the disk would save the memory, but read it three times: for the block checksums, the file's checksum and the pieces.

The first version let a transfer expire if its checkpoint was not complete within 30 s. A store of 40,000 files can take that long on a busy disk, and would have begun again for ever. Rows are now exported after 5 s, until the files are listed.

## Traps

`StoreFilesTest` checks each by a scan and by a lookup of every key.

| Trap | Answer |
|---|---|
| The Java API refuses a store's file | The flag is set through the C API |
| Levels in the wrong order give a right scan and a wrong `get` | No two store files overlap. The changes are merged by sequence number. |
| The versions of a key lie in two files of one level | Only the file with the earliest can be a base ([the bug](../bugs/stale-row-after-rebuild.md)) |
| Hidden tombstones bring deleted rows back | The raw iterator. The range of a received file is read with it too, since a file may have only deletions. |
| Level 0 holds other groups' keys, and a range tombstone spans groups | Neither is ever a base |
| Rows that only `DeletedRanges` hides | Their page is exported as rows |
| A key or tombstone in the recipient's range, or a compaction there | The file is refused. The store compacts that range, and the receiver retries for 5 s. Then it asks for rows: for one page, then four, and so on, until a file is accepted again. |
| A snapshot is open on the recipient | `snapshot_consistency` is off. No snapshot covers a replica without state. |
| The source's sequence numbers are above the recipient's | Its counter jumps, also across a restart |
| A flipped bit is ingested silently | `verifyChecksum` on the copy. A failure leads to an export of the rows, which reports the damage. |
| Files of another store against the marks of incremental backups | They count as new |
| **A base without its changes** | An export of rows has no deletions, so one that replaces a half-ingested page would keep deleted rows. The receiver deletes the range first. `new_replicas.pml` and `SnapshotTest` fail without that. |

Moves of chunks cannot use these files, because a key holds its group and storage id.

## What it costs

- The source no longer checks the row checksums of a base. The [comparison](copy-comparison.md) does, before the replica counts.
- Overwritten and deleted values travel with their base, so their erasure period begins again on the new replica.
- `RocksExtensions` depends on two symbols of one version of the library, and was run only on x86-64.

## Measured

One run of two repairs, on six servers with 1,800 MiB of JSON payments after 2% of overwrites and deletes, without TLS. The machine had a load average of about 110 on 32 cores, so the times (22 and 34 s) say nothing.
In an earlier run at a load of about 22, an import took 2.6 times the CPU time that 0.6.2 takes on a quiet machine. [A later entry](repair-cost.md) has the rate and the latency.

| For each GiB of rows | |
|---|---|
| CPU-s of the comparison's two scans | 8.7 in both repairs |
| CPU-s of the source's export threads; of the transfer loops | 1.25 in the second, and less in the first; 1.0 to 1.25 |
| Bytes read; written | 1.1; 0.27 to 0.28, which is the size on disk |

So the scans are now most of a repair's cost. The same run emptied a server, and killed that receiver and then its source during the transfer, which resumed. A scrub then found no difference, and every exported row was right.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/transfers.md) has the outline.

A repair, a removal, a move for evenness and the rebuild of a lagging replica send the store's own files, because all replicas of a shard have the same keys. The source takes a checkpoint, and divides it into **pages**:

| Part of a page | Holds | Checked by the source |
|---|---|---|
| The base | One table file with no file below it, as it is. Some of its rows are outdated or deleted. | The checksum of every block, in the copy that it sends |
| The changes | The latest put or delete of each key in the files above it, about a tenth of the rows | As for an export of rows |

The recipient ingests the base and then the changes, and records its progress with each page. So a transfer resumes after a restart of either side, and nothing is rewritten.
The new replica is then [compared with a second one](../../docs/operating/scrub.md#new-replicas), which also checks each row. A comparison decodes the blocks of the last level itself, under the pacer, and merges the newer entries into them. At a range tombstone or an error, RocksDB's iterator reads the rest of the range.

These rows are exported instead, several ranges at a time:

- Replicas of up to 64 MiB, files below 1.5 MiB, and everything once the source has had to delete its [checkpoint](../../docs/operating/disk-space.md#long-readers).
- A page with rows of a chunk that has moved away, until a compaction has removed them, or with more changes than rows.
- A page that the recipient's store has refused for 5 s. It refuses a base during a compaction of that range, and until it has removed the range's earlier rows.
