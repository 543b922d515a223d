# Restores and imports by table files

## Problem

On six servers with JSON rows, release 0.6.2 restored 195 MiB/s at 92 CPU-s/GiB, and wrote 6.9 bytes for each byte of rows: 3.4 into the Raft logs, and 3.5 in flushes and compactions.
An import reached 45 MiB/s at 210 CPU-s/GiB. Three compressed replicas are 0.78 bytes, and turning a backup's blocks into a table file took 3.7 CPU-s/GiB in a trial. So the write path itself was the cost.
Both commands also drove the work from their own process, outside the simulator. A closed terminal ended a restore, and its successor loaded every row again.

## Who drives the load

| Option | Why not, or why |
|---|---|
| The coordinator opens moves whose donor is the repository | The chunks already have their owner. Every rule of moves (receipts of two shards, holds, the map version) would need an exception. |
| The coordinator assigns work items to servers, as for a backup | A file must be built for one shard's key prefix and logged in that shard's order. The coordinator would relay a cursor that the shard has anyway, and a rollback of one shard would make its record of finished items false. |
| Each replica builds all its files from the repository | No transfers, but three reads of the repository, three compressions, and no replica can go on without access to it. |
| Ingest into the owned rows, without staging | A replica that misses a file would serve wrong answers after `restore --abandon`, and an import could not run beside users. |
| **Each shard loads itself from its directive, as incoming copies** | Chosen. `CopyReceiver`, `StagingQueue` and the gap rules of `tables.pml` are used unchanged: the leader hands them requests as a donor would. Progress lives with the rows, so a shard that is rolled back loads again without anybody noticing the rollback. The coordinator only adds up reports. |

One copy for the whole shard would be simpler than segments. But a member that returns after missing an early file rewinds a copy to that file, and `--abandon` could serve nothing. Segments of 16 files bound both.
The `Prepare` of a segment is redundant, because its commit is in the same log. It stays, since it is the step that requires a quorum without gaps.

A donor cuts files as it scans, one after another. A load plans the pieces by position from an estimate of the source's size, so that they are built in parallel. A piece that exceeds its file size ends early, and its rest becomes the next piece.

## Import

The first plan was to fence the cluster, as a restore does. That changes the meaning of `import`: users of an empty cluster would fail while it runs, and a single row of a monitoring probe would rule the fast path out.

| Option for chunks that have rows | Why not, or why |
|---|---|
| The command writes those chunks as ordinary writes | It must learn exactly which chunks were loaded, from every shard, before any of them moves. |
| Carry the existing rows over at the commit | Chosen for up to 256 KiB in a segment. |
| Write the staged rows into the owned ones, page by page, on each replica | Chosen for the rest. It is the same step in the other direction, and needs no command. |

Three things would have been silently wrong:

- A file has the row version of its build. If a backup cut in between, the next incremental backup would skip the rows. Such a segment is merged, which stamps the present version.
- A copy's donor records changed keys only for writes. So the job's begin restarts every copy, and so does a discard.
- A leader checks a watch before it logs the transaction. A commit that is logged but not yet applied would fall in between, so watches also fail during that time.

The servers merge the sorted runs, exactly as they merge layers. The command therefore needs one pass for up to 256 runs. Each slice of the input is parsed by itself; after any error the files are read again in order,
which finds the true line number and accepts objects that span lines.

## Files on the command's machine

Servers cannot connect to a command, and need not share its disk. Requiring a repository for `import` and `restore DIR` would have broken both. Pushing rows to a chosen replica would have been a second data path.
So the command polls each server for reads of byte ranges, and the servers run the same reader as for a repository. The price is that these two jobs need their command until the end, and a temporary file.

## Does it fit?

A backup's size says little about the store's: 0.147 against 0.26 bytes for JSON, and later layers overwrite rows. The command compresses 16 samples of the merged rows in the store's block size. A corrupt sample does not refuse the restore,
because the other rows may be all that is left. A wrong estimate costs time only: table files never use the disk's reserve, and the job then fails with that reason.

## Results

One run of each size on a quiet machine of 32 cores. Release 0.6.2 was not run beside it; its figures above are earlier medians at 4,000 MiB. Every restored row was checked at 800 MiB, and none at 4,000.

| Job | Rows, MiB | MiB/s | CPU-s/GiB: nodes | Command | Bytes written |
|---|---|---|---|---|---|
| Restore | 800 | 242 | 43 | 5.8 | 0.80 |
| Restore | 4,000 | 534 | 30 | 1.4 | 0.80 |
| Import, into three of the servers | 800 | 87 | 59 | 69 | 0.80 |
| Import, into three of the servers | 4,000 | 183 | 39 | 40 | 0.80 |

Between the two sizes, a restore takes 766 MiB/s at 26 CPU-s/GiB on the nodes, and an import 252 MiB/s. The targets were 1,000 MiB/s at 10 CPU-s/GiB, and 400 at 40. Only the bytes written (0.9) met theirs.

The trial's 3.7 CPU-s/GiB was a wrong guide. Of the restore's 116 CPU-s, the builders took 67, the JIT compilers 20, the logic threads 11 and the transfers 12. One builder alone, on a busy machine, took 8 to 12 CPU-s/GiB, of which 2 to 2.5 read the source.
Its profile is flat: 41% Java code, 16% decompression, and 9% in the store's compressor. The nodes' inlining limits left XXH64 with several calls for each 8 bytes. Forcing those inline took the read from about 2.4 to 2.0 CPU-s/GiB, in noisy runs.
Not tried: decoding blocks without a `Row` object each, passing rows to the table writer in batches, and a profile of the import's command, which costs as much as its servers.
The estimate of the size was 6% below the table file of JSON rows with 14 bytes for each row, so it now counts 20.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/loads.md) has the outline.

### The job

While the job is active, every [directive](../../docs/internals/architecture.md#a-move) names the load, and each shard loads the chunks that it owns. A shard keeps its progress in its own log, so no failover repeats finished work.
The coordinators add up the shards' reports. Once every shard has loaded exactly the chunks that the map gives it, they log the commit. For a restore the same entry lifts the fence. An abort after that entry is `too_late`.

One load runs at a time. Its begin aborts every undecided move and restarts every copy, and no chunk moves or splits until its end, because a copy would miss the loaded rows. Replica repairs go on. Holds do not pause a load.
An import runs within the [latency budget](../../docs/internals/transfers.md#the-pacer). A restore has no users, and so no budget.

### Segments

A shard's leader divides its chunks into **segments** of about 16 table files, and has up to three in progress.

1. The leader logs the begin of a segment, and divides its positions into pieces of about 20 MiB on the disk.
2. The shard's replicas take turns to build the file of a piece. The builder merges the source's layers, checks each [row's checksum](../../docs/operating/scrub.md#row-checksums) in the form in which it is stored, and then
   [verifies the file](../../docs/internals/transfers.md#the-path-of-a-byte) as an export is verified. If no replica can read the source, any other server builds the file.
3. The files are fetched, logged, confirmed and prepared as those of a copy are, with the same rules for gaps and absent members.
4. The leader logs the commit of the segment. A replica that has missed one of its files is then rebuilt.

A server's leaders have 8 to 10 files in progress together. A change of leader builds those again.

### An import beside users

An import has no fence. Each of its rows takes effect at the commit of its segment, as one `SET` or `SET NX` would.

| The segment's chunks | Commit |
|---|---|
| Have at most 1,024 rows and 256 KiB | A **switch**: the staged rows become the owned ones, and the existing rows are carried over. |
| Have more, or a backup has begun or cut since the segment began | A **merge**: each replica writes its staged rows into the owned ones, 256 KiB for each log entry. It costs as much compaction as ordinary writes. |

The leader proposes each of these entries in the turn in which the command has answered a probe, so an import's rows stop when its command dies, as a client's writes do.
A replica checks the rows that it carries over or merges, and is rebuilt if one is damaged.
Each of these entries fails the shard's open [watches](../../docs/reference/data-api.md#safe-writes).
