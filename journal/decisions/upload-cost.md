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

## Changes to the import's command

| Change | Its share of the command's profile, before | After |
|---|---|---|
| The usual line is decoded from bytes to bytes. Jackson reads the rest of a slice from the first other line on, and reports every error. | 16.0 CPU-s | 5.9 |
| A run's rows lie in reusable arrays, and are sorted as primitives. | The sort 1.9, and the garbage collector 4.2 | 1.3 and 2.6, but copying the rows adds 1.6, with their checksums |
| The Zstandard contexts are reused. | Compression and its check 9.4 | 9.1, which is within the noise |

Those are single profiles of 1,500 MiB on a busy machine. On the quiet one, 5ec1678e and 2cea9732 took turns with only the import of `scripts/measure-jobs --rows-mib 800 4000`, and without its check of the rows.
The host withheld 19 to 165 CPU-s in each run, so **the rates are weak evidence**.

| | Before | After |
|---|---|---|
| The command's CPU-s/GiB at 4,000 MiB | 46.5; 27.0; 26.1 | 18.3; 22.3; 19.7 |
| With the nodes' | 85; 57; 52 | 43; 52; 44 |
| MiB/s at 4,000 MiB | 114; 211; 255 | 309; 224; 287 |
| By the slope: MiB/s | 129; 286; 382 | Void, as both sizes took 13 s; 274; 435 |
| By the slope: CPU-s/GiB | 76; 48; 42 | 26; 45; 36 |

A fourth run of the new build checked every row: 330 MiB/s and 41 CPU-s/GiB at 4,000 MiB. Its full backup took 287 MiB/s and 19.2, and its restore 743 and 20.2.
`RowLineScannerTest` compares the scanner with Jackson on 20,000 mutated inputs.

## What did not help the full backup

| Guess | Result |
|---|---|
| The confirming replica decodes blocks, as a [comparison](block-scans.md) does. | Both scans together took 15.3 CPU-s, against 15.0. A page has 2 MiB, and each opens the files again. Not kept. |
| The pacer limits the rate on one machine. | With `--latency-budget 1s` it was 287 MiB/s, against 262. |
| Creating a Zstandard context for each block is expensive. | The uploads took 11.8 CPU-s, against 12.2. |

## The limits in 0.7.0

| Missed target | Limit |
|---|---|
| Full backup, 6 CPU-s/GiB | Native code alone takes about 12: RocksDB's iterator on two replicas 7, and Zstandard's compression with its check 5. Only dropping the second replica and that check would come near 6. |
| Full backup, 800 MiB/s | Three shards have rows, and each reads one page at a time. A scan of 5 CPU-s/GiB allows 205 MiB/s for each, and 615 together. The scanning threads ran for 58% of the time; their waits were not traced. Several pages at a time were not built, because a server with ten shards already runs two uploads and about two confirmations. |
| Restore, 10 CPU-s/GiB | The builders take 11.4, of which about half is Zstandard: reading the source, compressing, and decoding the file again. Its rate by the slope is 96% of what the disk allows. |
| Import, 400 MiB/s and 40 CPU-s/GiB | Both lie within the range of the slopes, and neither was shown. The command sorts all rows before the servers load any. The builders take 13 CPU-s/GiB, and half of the command's sort is compression with its check. |

On 400 one-core servers, 41 of 64 GiB were uploaded within 10 s, and the rest took 55 s. That tail was not traced. By reading, a running upload never leaves a server that is slow but alive, and each page waits for its confirmer.

## An earlier profile of the full backup

`scripts/measure-jobs --rows-mib 2000 --jobs backup --explain full`, at e92330c9. The machine was shared and overloaded, so only the shares count. Three shards upload, and the repository is in memory.

| Threads | CPU-seconds, three runs | Spent on |
|---|---|---|
| The two scans | 26 to 30 | RocksDB's `Iterator.next` had 92% of their native samples. |
| Uploads | 17 to 19 | Compression about 5 s, its check 3 s and hashes 1.6 s, by sampling. Most of the rest is work for each row. |
| The JIT compilers | 16 to 18 | A fixed cost |

On a quiet machine, a scan takes 3.1 CPU-s/GiB, and Zstandard at level 1 about 2.5. So two scans alone exceed the target of 6.
Each shard reads one page at a time, so three shards cannot exceed about 1,000 MiB/s.

### Changes

An upload hashes each key once in place of twice or more, and compresses its blocks on two more threads, because its one thread was slower than the scan. Zstandard gets direct buffers, since it pins an array.
The first version took its threads from the default factory, which discards the low priority.

**No gain has been shown.** One run on the same overloaded machine took 35 s, against 27 and 34 before, and 12 CPU-s/GiB, against 11 and 17. It was not measured on a quiet machine.

### What stood in the way

The scans. Decoding a table's blocks directly costs 1.5 CPU-s/GiB, against 4.3 for the iterator on the same machine. I expected a backup to take about 7 with that, which was [wrong](#what-did-not-help-the-full-backup).
A negative level of Zstandard was not tried, because the repository's rate limits a large cluster.
