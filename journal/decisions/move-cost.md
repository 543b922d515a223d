# What a move of JSON rows costs

## Problem

Moves were tuned on incompressible rows. The targets for JSON payments on six servers are 1,200 MiB/s, 15 CPU-s/GiB, 1.0 bytes written for each byte, and a write p99 at most 5 ms above its idle value. **None is met.**

## Profile

async-profiler on a move of 675 MiB, on a busy machine. CPU-seconds of all servers:

| Thread | s | Of which |
|---|---|---|
| Reclamation | 13.6 | All in splitting table files at the ends of moved ranges, eight on the sampled server |
| Exports and confirmations | 8.7 | Reading 2.4; writing the file 2.1; decoding it again 1.9. The file's digest took 0.8, and the rows' checksums 0.7. |
| JIT compilers | 4.6 | |
| Transfers | 2.6 | |

I expected the checksums to dominate. But each pair of shards began its run at a random chunk, so a donor with three recipients had up to six ends, and its three replicas rewrote nearly every file.

**Roofline.** A moved byte is written 0.76 times, read back as often, and read twice at the donor, 0.26 each. With [the disk's rates](first-move.md#the-roofline) that allows 1 / (0.76 / 1,663 + 1.28 / 2,526) = 1,040 MiB/s, with the disk never idle.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| A donor gives away chunks of 4 MiB or more in ascending order | Reclamation fell from 23 to 26 CPU-s to 14 to 16. No other change touches it. | A recipient's chunks are no longer adjacent, so the map has more runs. |
| Files are sized by the compression of the last export | Not timed alone. Under overload they stay at 4 MiB, because of the limit on an export's duration. | A file can exceed 16 MiB. |
| Merges begin at three times the count of full files, not 1.5 | Not measured: the runs ended before the merger's minute. | Up to twice as many files |
| The file's digest works on blocks of 8 KiB | None that shows: exports took 26 to 28 s before, and 26 after. | |
| Confirmers are paced by bytes read from the disk | Not timed. They were charged four times too much. | |
| Chunk samples are summed and removed by page | Not timed. A commit visits one page for 1,024 chunks, and deletes one range. | |

Rejected: a file that ends at a compressed size, since the confirmer writes none and would end elsewhere; and leaving the ends of ranges for an hour, which only moves their cost out of the measurement.

## Result

`scripts/measure-jobs --jobs move --rows-mib 2700 --merge-wait 6`, on a quiet virtual machine with 32 AMD EPYC cores, with the builds in turn. About 1,300 MiB move, in each process's first move.
These runs did not compare the rows. A third run of the new build did, but exceeded the runner's limit of 140 s and printed nothing; a run without that check takes 90 s.

| | Before (93526554) | After |
|---|---|---|
| MiB/s | 488; 389; 357 | 497; 462 |
| CPU-s/GiB | 73; 89; 84 | 51; 65 |
| Bytes written | 2.05; 2.38; 2.08 | 1.36; 1.84 |
| Bytes read | 3.4; 4.0; 3.6 | 2.3; 3.0 |
| Write p99 in ms: idle | 3.5; 4.1; 3.8 | 4.4; 4.3 |
| Moving | 36; 43; 39 | 33; 47 |
| CPU-s of exports | 26; 26; 28 | 26; 26 |
| Of reclamation | 23; 26; 23 | 14; 16 |
| Of RocksDB's compactions | 21; 32; 31 | 8; 19 |

## Second round

[Encoding by blocks](table-encoder.md), [parallel exports](parallel-exports.md) and [three causes of latency](move-latency.md) changed together. `scripts/measure-jobs --jobs move --rows-mib 4000 --merge-wait 6 --loaded-cache DIR`
moved 2,000 MiB on the same kind of machine, with the builds in turn. Every row was compared. The cached cluster has finished more of its compactions, so these figures are not comparable with those above.

| | Before (c90b37c0) | After (2ec706a7) |
|---|---|---|
| MiB/s | 449; 453; 447 | 525; 451; 460 |
| The disk's limit for the bytes of that run | 750; 699; 684 | 675; 568; 676 |
| CPU-s/GiB | 48; 49; 40 | 33; 44; 38 |
| Bytes written | 1.15; 1.15; 1.01 | 1.00; 1.22; 1.03 |
| Write p99 in ms: idle | 5.5; 6.0; 5.7 | 5.6; 6.1; 4.9 |
| Moving | 39; 38; 43 | 36; 23; 22 |
| Seconds until the first commit; half; nine tenths; the last (medians) | 2.2; 3.6; 4.2; 4.3 | 1.9; 3.4; 4.2; 4.2 |
| CPU-s of exports | 41; 41; 39 | 30; 32; 32 |
| Of reclamation | 7.9; 7.4; 7.2 | 6.3; 7.1; 7.0 |
| Of RocksDB's compactions | 15; 15; 5.7 | 4.6; 16; 7.2 |
| Of the JIT compilers | 12; 12; 11 | 10; 13; 12 |
| Of transfers | 6.6; 6.5; 7.1 | 5.9; 6.9; 7.1 |

The rate did not change beyond the noise. The host withheld 27 to 31 CPU-s during two of the earlier build's runs, and 6 during the third. A run with TLS exceeded its timeout of 100 s, which included its import, and printed nothing.

## What limits it now

- **The disk.** It was 86% busy, with 6 to 7 requests queued. About two log threads, one export thread and one transfer thread waited for it at any time. A move needs 1.5 bytes read and 0.8 written, which allows about 900 MiB/s
  on a disk without logs, so 1,200 is out of reach on one shared disk. Half of the reads are the recipients' read-back, which stays.
- **The start.** The first commit comes after 1.9 of 4.2 s, because thirty chunks begin together in cold code. In single runs of 3,000 MiB in tmpfs, the rate from half to nine tenths of the commits was 900 to 1,100 MiB/s. Eighteen export threads at 15 CPU-s/GiB allow 1,200.
- **Exports take 16 CPU-s/GiB,** half of it in RocksDB's iterator on two replicas. With transfers that is 19, the cost of each further byte.
- **The rest is mostly fixed:** compilers, and the files at the ends of the moved ranges. When half of a small store leaves, its upper level exceeds its share, and RocksDB compacts it with the moved rows still in it. No slope was measured.
- **Latency:** see [move-latency.md](move-latency.md).

## Tiny chunks

A profile of four servers is flat. On the event loops, applying directives takes 7%, the search for unknown fields 4%, and rebuilding the row format took 2%, which is now avoided.
A move holds one of 250 slots through seven commits, so at 7 ms each the limit is about 5,000 a second. Reading the first batch without a log entry would save one of seven, and was not built. The target of 15,000 needs a move that covers a run of chunks.
