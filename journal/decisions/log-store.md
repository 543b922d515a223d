# Where the Raft logs are stored

The RocksDB option has since been [deleted](migration.md); commit fc18e95 is the last with it. [log-retention.md](log-retention.md) has the later changes to the segmented log.

Every write and every moved byte passes through the log on three nodes, and a stop waits for one to three log syncs.
The first version kept the logs in a second RocksDB instance. By reasoning, that costs two things: the event loop does
the memtable insert and the copy into the write-ahead log, and each entry is written twice, once more at the flush.

## Options

- **RocksDB** (`log_store: rocksdb`): manual WAL flush, `flushWal(true)` on the group-commit thread, range deletions
  for compaction.
- **Segmented** (the default): one append-only log for all groups. The event loop only assigns offsets; the
  group-commit thread copies, checksums, writes and syncs. Files are recycled. [formats.md](../../docs/reference/formats.md) has the layout.

The RocksDB store has since been deleted; commit fc18e95 has it, and its benchmark.

## Measurements

`LogStoreBenchmark` (test sources of module storage), one JVM for each process, on one ext4 virtual disk of a 32-core
machine. Other jobs kept the load average at 27 to 70, so the ratios mean more than the absolute values. The stores ran
alternately, three times each. Percentiles and CPU are means over the processes; the maximum is over all of them.

16 processes, each with 12,000 entries of 333 bytes a second over 75 groups, and a sync every 0.5 ms (arguments
`KIND DIR 333 12000 24`):

| | Sync p50, ms | p99, ms | Maximum, ms | Logic thread, cores | Process, cores |
|---|---|---|---|---|---|
| RocksDB | 2.5, 2.5, 3.4 | 134, 105, 53 | 284, 188, 193 | 0.25, 0.28, 0.17 | 0.40, 0.45, 0.29 |
| Segmented | 1.4, 1.5, 1.5 | 6.6, 12.4, 9.1 | 133, 218, 112 | 0.10, 0.08, 0.10 | 0.27, 0.23, 0.28 |

3 processes, each with 8 entries of 1 MiB in flight (`KIND DIR 1048576 0 6`):

| | Total MB/s | Bytes written per byte logged | Sync p99, ms | Logic thread, cores |
|---|---|---|---|---|
| RocksDB | 847, 878, 944 | 1.6 | 61, 62, 59 | 0.61, 0.64, 0.64 |
| Segmented | 1,547, 1,622, 1,498 | 1.0 | 29, 27, 42 | 0.03, 0.03, 0.02 |

These 6 s runs far exceed the 380 MiB/s that the disk was earlier measured to sustain, so the host's cache probably
absorbed them. The segmented log won on everything but the maximum, which was alike, and became the default. Its
parts (recycling, zeros written ahead, encoding off the event loop) were not measured one by one.

## Decisions inside the segmented log (reasoning)

- **No whole-file preallocation.** Zeroing 32 MiB files would double the bytes of a bulk copy until recycling begins,
  and cost 400 idle nodes 12 GiB. Small commits write 256 KiB of zeros ahead instead, and large ones just append. An
  idle server's directory measured 412 KiB, against 71 MiB with RocksDB's preallocated write-ahead log.
- **Torn or corrupt.** "A valid record follows the invalid one" does not show corruption, because the sectors of one
  commit reach the disk in any order. So each batch records how much of the segment was synced before it.
- **Idle groups.** Every segment begins with all groups' metadata, and old live entries are copied forward once over
  half of the log is garbage. Forcing idle groups to compact would have tied the store to Raft's snapshots.

## Wrong turns

- `/proc/self/io` showed the segmented log writing up to 1,800 MB/s for 64 MB/s of entries. `/proc/diskstats` showed
  172 MB/s for the whole machine during one such run. The likely cause is that the kernel accounts a whole large folio
  each time a sync has cleaned it. Direct I/O would avoid that and was not tried.
- The first round of results was discarded: the processes' `printf` output interleaved in one pipe.
