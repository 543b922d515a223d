# The cost of a full backup

## Where the time goes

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
