# Keys are guarded inside the store

## Problem

A [row's checksum](row-checksums.md) is checked when the row is found. A key that changes in memory hides the row, or uncovers its older version, and a `GET` has nothing to check.

## From the write to the memtable

Each write gets a CRC-32C on the logic thread. After RocksDB has taken the batch, the writer reads the native batch back and compares. Checking before the call would leave a gap until RocksDB computes its own checksums;
RocksJava has no setter for the batch's `protection_bytes_per_key`. Only the writer thread starts a flush, so a mismatch ends the process before the row is on the disk, and the restart replays the log.

## RocksDB's options

CPU time in ns for a row of 1,000 bytes of JSON, in a program with the store's table format and 60,000 rows. Each is the median of 7 alternating runs on a busy machine, where single runs differed by up to half,
so only the bold figures are clearly above the noise.

| Option | Write and flush | Compaction | Uncached read | Cached read | Scan |
|---|---|---|---|---|---|
| None | 5,715 | 3,038 | 16,653 | 6,868 | 1,275 |
| `memtable_protection_bytes_per_key=4` | 6,050 | 2,922 | 17,880 | 6,901 | 1,122 |
| `block_protection_bytes_per_key=4` | 5,809 | 3,189 | **19,848** | 7,188 | **1,541** |
| `paranoid_file_checks` | **6,368** | **4,182** | 18,178 | 6,356 | 1,184 |
| `detect_filter_construct_corruption` | 5,883 | 3,025 | 14,271 | 5,658 | 1,035 |
| All four, as shipped | 6,839 | 4,355 | 18,802 | 6,757 | 1,539 |

The last has no setter either, so the table format is now an option string. The `OPTIONS` files of both ways differed only in that and in `uniform_cv_threshold`, whose default differs in RocksJava.

These errors name no file, and no file is damaged. They end the process, which discards the bad memory. `MemoryProtectionTest` flips real bits through `/proc/self/mem`, and shows it for a flush and for a read. No test flips a bit while a file or a filter is built.

## Surprises

- **`keyMayExist` returns false on any error.** The logic thread's fast path would have turned a detected flip into "not found". A negative answer is now repeated by a cache-only `get`, which throws.
- **A lookup verifies only the entry at which it ends.** The test first failed at random. A flip that lowers a key makes the lookup skip it unchecked, and the row is missing without an error for as long as the block is cached. A scan checks every entry, and compactions, exports and backups read past the cache unless the block is in it. This stays a limit.

Another came from the rows' new size. `DamagedFileTest`'s unreadable block was suddenly never read: the garbage sampler's seeded lookups now cached that very block first. They no longer fill the cache.
