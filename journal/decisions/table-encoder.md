# Table files are encoded and verified by blocks

## Problem

Exports took 21 CPU-s for each GiB of JSON rows on a busy Xeon, where Zstandard alone needs 5.8: 2.8 to compress once, and 1.0 for each of three decompressions. The suspect was cold code. It was wrong:
the interpreter and C1 had 0.3% of the samples. async-profiler on a move of 2 GiB, in CPU-s/GiB:

| Step | Before | Of which Zstandard |
|---|---|---|
| RocksDB's iterator, on the exporter and the confirmer | 10.4 | 2.4 |
| `SstFileWriter`, and the digest of its rows | 5.6 | 3.4 |
| Decoding the file with `SstFileReader`, and its digest | 3.7 | 1.2 |
| The rows' checksums, twice | 1.2 | |

A row cost eight native calls in the writer and the reader. RocksJava asks the JVM twice for the class of each direct buffer, which alone was 0.7.

## Options

| Option | Verdict |
|---|---|
| **The product encodes and decodes the blocks, with one native call for each** | Chosen. It writes format version 5 with CRC-32C, which every later RocksDB reads. Since [known-10](../bugs/known-10.md) it writes version 6. |
| Keep `SstFileWriter`, and replace only the reader | Half of the gain, and the decoder would have to follow RocksDB's default format. Not built. |
| A faster level of Zstandard | Levels -2, -3 and -5 took 2.8 to 3.1 CPU-s/GiB like -1, for 5 to 23% more bytes. Level 1 takes 3.5 for 16% fewer. |
| Patch the key prefix inside the compressed blocks | By reasoning: the prefix is mostly zeros, so it is stored as matches, and later matches refer to it. |
| Drop the second decoding | It is the only check of a bit that flips before a block's checksum. |
| Inner files travel as they are, with keys that lack the group | See below. Not built. |

Zstandard gets direct buffers. It would pin an array, and a preempted thread of low priority would then hold up the collector, and so the event loop.

The decoder compares everything with what the encoder must have written: the separators, the restart points, the properties and the footer. `TableEncoderTest` flips bits in each block before
its checksum. Deletions are now part of the digest; `SstFileReader` hid them.

## Result

The same move, one run each on the busy Xeon. The second run's machine was slower: the unchanged `iterator.next` took 19.6 s instead of 17.2, so its times are scaled by that ratio.

| CPU-s/GiB | Before | After |
|---|---|---|
| Writing the file | 5.6 | 4.9 |
| Decoding it | 3.7 | 2.0 |
| Keys, values and checksums of both scans | 2.9 | 2.1 |

On a quiet machine with 32 AMD EPYC cores the export threads took 19.5 CPU-s/GiB in one run before, and 13.9 to 16.6 in ten runs after. [move-cost.md](move-cost.md) has the whole move.

## Why files do not travel as they are

A whole replica travels as the store's own files, for 0.4 CPU-s/GiB. Keys without the group would allow that for chunks. It was weighed with these figures, and not built:

| CPU-s/GiB on the EPYC | Exports | Files as they are |
|---|---|---|
| Two replicas read every row, so that a wrong or missing one never spreads | About 8.5 | 8.5, as measured for a repair |
| Compressing and decoding again | About 7 | About 1, for the rows above the last level |
| Transfers | 3 | 3 |

So the gain is at most a third, because the comparison needs the rows either way. Against it stand a rewrite of every stored key, and staged copies that no longer have a key range of their own.
Also, a chunk has 12 to 24 MiB on disk and a file 24 MiB, so a move of one chunk contains no whole file: the balancer would have to move runs of many chunks at once, and freeze them together.

The iterator is the better target. It takes 4.3 CPU-s/GiB on the Xeon, and `TableDecoder` 1.5 to 2.0 for the same blocks with their digest.
