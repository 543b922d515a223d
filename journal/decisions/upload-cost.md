# The cost of a full backup, a restore and an import

## Where the time goes in 0.7.0

`scripts/measure-jobs --rows-mib 800 4000 --jobs restore --explain import full restore`, once, at 5dc4dde1 on a quiet virtual machine with 32 AMD EPYC cores. Every restored row was right.
The slope leaves out the fixed costs, such as the JIT compilers and the command's start, which are a third to a half of a run of 800 MiB.

| Job | MiB/s at 800; 4,000; by the slope | CPU-s/GiB at 800; 4,000; by the slope | Target | The disk allows, MiB/s |
|---|---|---|---|---|
| Full backup | 205; 262; 282 | 27.5; 19.9; 17.9 | 800 and 6 | 4,327 |
| Restore | 247; 723; 1,393 | 48.3; 22.0; 15.4 | 1,000 and 10 | 1,444 |
| Import | 93; 198; 276 | 112.8; 68.4; 57.3 | 400 and 40 | 1,453 |

The shares below are from async-profiler, in a run of 1,500 MiB on a busy machine. The last column is from the quiet run of 4,000 MiB.

| Job | Threads | Spent on | CPU-s/GiB |
|---|---|---|---|
| Full backup | The two scans | RocksDB's `next` 70%, checking and copying the rows 17% | 9.9 |
| | Uploads and compressors | Compression 45%, decompressing it again 20%, encoding 11%, checks of each row 14% | About 8, by subtraction |
| Restore and import | Builders | Compression 24%, reading the source 21%, decoding the new file again 12% | Restore 11.4; import 17.0, as it merges about 70 runs |
| | Transfers, logs and ingestion | | Restore 4.4; import 6.0 |
| Import | The command | JSON 34%, compression and its check 20%, the JIT compilers 20%, the garbage collector 9%, the sort 4% | 39.5 |

The import has the worst gap for a user, because its command runs on one machine however large the cluster is.

## An earlier profile of the full backup

`scripts/measure-jobs --rows-mib 2000 --jobs backup --explain full`, at e92330c9. The machine was shared and overloaded, so only the shares count. Three shards upload, and the repository is in memory.

| Threads | CPU-seconds, three runs | Spent on |
|---|---|---|
| The two scans | 26 to 30 | RocksDB's `Iterator.next` had 92% of their native samples. |
| Uploads | 17 to 19 | Compression about 5 s, its check 3 s and hashes 1.6 s, by sampling. Most of the rest is work for each row. |
| The JIT compilers | 16 to 18 | A fixed cost |

On a quiet machine, a scan takes 3.1 CPU-s/GiB, and Zstandard at level 1 about 2.5. So two scans alone exceed the target of 6.
Each shard reads one page at a time, so three shards cannot exceed about 1,000 MiB/s.

## Changes

An upload hashes each key once in place of twice or more, and compresses its blocks on two more threads, because its one thread was slower than the scan. Zstandard gets direct buffers, since it pins an array.
The first version took its threads from the default factory, which discards the low priority.

**No gain has been shown.** One run on the same overloaded machine took 35 s, against 27 and 34 before, and 12 CPU-s/GiB, against 11 and 17. It was not measured on a quiet machine.

## What stands in the way

The scans. Decoding a table's blocks directly costs 1.5 CPU-s/GiB, against 4.3 for the iterator on the same machine. With that, a backup would take about 7.
A negative level of Zstandard was not tried, because the repository's rate limits a large cluster.
