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
| **The product encodes and decodes the blocks, with one native call for each** | Chosen. It writes format version 5 with CRC-32C, which every later RocksDB reads. |
| Keep `SstFileWriter`, and replace only the reader | Half of the gain, and the decoder would have to follow RocksDB's default format. Not built. |
| A faster level of Zstandard | Levels -2, -3 and -5 took 2.8 to 3.1 CPU-s/GiB like -1, for 5 to 23% more bytes. Level 1 takes 3.5 for 16% fewer. |
| Patch the key prefix inside the compressed blocks | By reasoning: the prefix is mostly zeros, so it is stored as matches, and later matches refer to it. |
| Drop the second decoding | It is the only check of a bit that flips before a block's checksum. |
| Inner files travel as they are, with keys that lack the group | See below. Not built. |

Zstandard gets direct buffers. It would pin an array, and a preempted thread of low priority would then hold up the collector, and so the event loop.

The decoder compares everything with what the encoder must have written: the separators, the restart points, the properties and the footer. `TableEncoderTest` flips bits in each block before
its checksum. Deletions are now part of the digest; `SstFileReader` hid them.
