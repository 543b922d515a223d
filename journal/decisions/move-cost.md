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

## What limits it now

- **Exports take 20 CPU-s/GiB,** where a warm loop of the same steps takes about 10.5. The suspect is cold code: six threads share the counters of profiled code while one compiler thread catches up. That is untested.
- **Reclamation and compaction** are mostly a cost for each end of a range, and should not grow with a longer move. No slope was measured.
- **Latency has three parts.** By intervals of 250 ms, p99 is 31 to 50 ms in the second one, when the first exports and fetches begin; 8 to 15 ms while files flow; and 58 to 86 ms in one later interval, probably that of the first commits.
  A separate process synced 4 KiB on the same disk, with a p99 of 5 to 6 ms. Of the writes over 8 ms, 49 to 65% overlapped one of its syncs of over 3 ms, and 4 to 9% a safepoint of over 3 ms. So the shared disk explains the middle part. The two peaks are not traced.
- **After an abort** of a reshard that had run for about a second, p99 was 6.1 ms in the first second, and 2.8 to 5.7 in each of the next nine. That is one run, with less than 1 GiB to free.

## Tiny chunks

A profile of four servers is flat. On the event loops, applying directives takes 7%, the search for unknown fields 4%, and rebuilding the row format took 2%, which is now avoided.
A move holds one of 250 slots through seven commits, so at 7 ms each the limit is about 5,000 a second. Reading the first batch without a log entry would save one of seven, and was not built. The target of 15,000 needs a move that covers a run of chunks.
