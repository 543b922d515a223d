# What held moves and repairs back

## The pacer cut its rate for delays that it did not cause

[Charging scans for all their reads](block-scans.md) put exports, comparisons and backups under the disk's rate for the first time. On 12 virtual machines of 4 cores, whose disks were 24% busy with and without a job,
the rate was then cut 304 times in a backup and 166 times in a repair, and both ran at about a third of a core. There were two faults.

**A wait for a processor counted as the disk's.** A scan reported all the time in which it did not compute, and its thread has a low priority. The thread's own time in the run queue, from `/proc/thread-self/schedstat`, is now subtracted,
for scans and for single reads and writes. On a machine with a load average of 100, the export threads of one move waited for the read rate for 37 of their 139 s before, and never after (one run each).

**A cut was never checked.** Each one took 85% of the best recent throughput and restarted the regrowth, and the earlier cuts had capped that throughput. So delays that came more often than every 10 s could only lower the rate, down to its floor.
Now a cut is undone if the delay comes back below the disk's known capacity and ends by itself, or if it outlasts 4 s of cuts. A delay of that size, up to 35 ms, is then tolerated, and the tolerance halves in 30 s.

`DiskControllerTest` models a disk without a limit, and one with a quota of 60 MiB/s. Foreign delays take 12 to 35 ms. Cells are MiB/s, and the share of the syncs that the quota delayed.

| Case | Before | After |
|---|---|---|
| No limit (500 MiB/s); 3%, 10% and 50% of the samples have a foreign delay | 224; 46; 17 | 483; 489; 492 |
| No limit; a foreign delay of 90 ms in every interval | 17 | 232 |
| The quota alone | 54, 0.7% | 54, 0.7% |
| The quota and those foreign delays | 40; 24; 17, at 0.2% | 55; 54; 54, at 5 to 7% |
| Another user takes 40% of the quota | 32, 0.7% | 33, 2.6% |

The last two rows are the cost: among foreign delays, a stall of the same size that the job does cause goes unnoticed.

| Option | Verdict |
|---|---|
| Cut only while the kernel reports the device as busy | A stall of 10 ms in each 100 adds a tenth to a share that is 24% without a job. A cgroup's throttle does not show there at all. |
| Require more late intervals in a row | Tried [earlier](pacer.md). It fails where every interval has a delay. |
| Double the rate within 3 s instead of lifting the cut | It delayed a fifth fewer syncs among foreign delays, but with a long delay in every interval the rate still fell to 17. |
| A tolerance that halves in two minutes | 7 to 8% of the syncs delayed instead of 5 to 7%, for 1% more rate |

On 12 machines of which the host took 20%, and up to 55%, a later rebalance still had 141 cuts. So a third fault was removed, and not timed there: a scan reported the wait for the writer thread, and the sum of a seek's many small reads, as one late read.

## Where the time goes on one machine

Six servers shared one virtio disk with ext4 and no journal, on a virtual machine with 32 AMD EPYC cores. 2,000 MiB of JSON rows moved beside 900 writes a second, and a killed server was then repaired.
A temporary patch traced every log commit, bulk operation, safepoint and late turn of an event loop, and `perf` recorded the device's requests. These runs did not compare the rows.
The table is of the traced run with the least stolen time, which had a heap of 512 MiB. A request's time is that since the previous completion.

| | Move | Repair |
|---|---|---|
| Seconds; MiB/s | 4.4; 444 | 5.2; 375 |
| **The device was busy, s** | **3.9** | **4.6** |
| With the logs' small writes and flushes | 2.0 | 3.0 |
| With bulk reads; bulk writes; small reads | 1.2; 0.5; 0.2 | 0.9; 0.2; 0.5 |
| MiB/s that the time beside the logs allows | 550 | 500 |
| Mean duration of a bulk operation; the device's time for 512 KiB, ms | 1.0; 0.2 | 1.1; 0.2 |
| Thread-seconds in the device; waiting for a slot | 8; 30 | 8; 26 |
| CPU-s: exports or scans; compilers; event loops; reclamation and compaction; transfers | 32; 14; 12; 14; 7 | 15; 7; 10; 2; 2 |
| Seconds: before the first read; transfers; comparison | 0.4; 3.9; | 1.3; 1.1; 2.3 |

**The limit of both is the device, and the users' logs take half of it.** A commit is three small writes and a flush, at about 50 to 100 µs each, and six logs make 2,000 flushes a second. The earlier rooflines counted only bytes.
A bulk operation waits four times as long as it is served. That is why the queue depth stays at 1, and the controller is right: a deeper queue only takes the device from the logs.

| Variant, one run each unless two are listed | Stolen CPU-s | Move: MiB/s | Write p50; p99, ms | CPU-s of exports | Repair: MiB/s | p50; p99 |
|---|---|---|---|---|---|---|
| Scans are not charged, as before 2e15e773 | 11; 41 | 420; 316 | 5.7; 25, and 12; 34 | 32; 34 | 357 | 4.7; 20 |
| They are charged | 29; 40 | 326; 314 | 9.9; 40, and 11; 34 | 34; 34 | 432 | 5.0; 21 |
| Without the waits for a processor | 19 | 375 | 7.4; 23 | 34 | 325 | 4.7; 31 |
| Depth 6, and no cuts | 43 | 453 | 16; 42 | 34 | 401 | 9.9; 53 |
| Both replicas decode blocks instead of using the iterator | 9 | 410 | 6.0; 32 | 27 | | |
| A pretouched heap of 512 MiB, and no periodic safepoints | 15 | 444 | 5.3; 42 | 32 | 375 | 6.8; 31 |
| That heap in huge pages, and only the confirmer decodes blocks | 20 | 391 | 8.4; 32 | 32 | | |
| That heap, both decode blocks, and Zstandard at level 1 | 44 | 323 | 10; 35 | 32 | | |

The rate follows the stolen time more than any variant. At equal stolen time, charging the scans changed nothing here (316 and 314), so 2e15e773 did its harm only on busy processors. None of the last five variants was kept.
Level 1 wrote 15% fewer bytes. The larger heap made a third as many pauses, and the longest were longer.

## The slowest writes

Writes that took over 5 ms more than the idle p99, by the longest event that they overlapped. The two traced runs with the least stolen time and the default reader had about 4,000 writes each.

| Queue | Writes | Cause |
|---|---|---|
| A log commit of over 4 ms | 401; 209 | It waits for the device three times, each behind 6 to 7 requests. A commit's p99 rises from 2 to 6 or 7 ms. |
| A late turn of an event loop | 130; 132 | Half of the first exports' 30 ms is still linking and resolving. The later ones were not attributed. |
| A collection | 46; 39 | Pauses of 12 to 18 ms. Three quarters of the exports' garbage is a copy of each key. |

Each row alone has 1% of the writes or more, so removing one leaves the p99 of a move of 4 s above the bound. **The bound is nearly met only at a fifth of the rate** (11.3 ms against 11.2), where the two peaks of a first move are under 1% of its writes.

Two smaller causes:

- A comparison allocated 512 KiB for each file, which G1 takes for a humongous object. One repair on a busy machine started 47 marking cycles for that, and 7 once the array was reused. That was not timed alone.
- Relays read about 1,900 pieces of a move back from the disk. I expected that reusing the blocks that were already passed on first would end that. The bytes read for each moved byte stayed at 1.92, so that change was taken back.

## Exports

A profile of the export threads on a busy Xeon: the iterator takes 48%, of which Zstandard is a quarter; compressing 21%; decoding the file again 11%; the rows' checksums 4%.
With blocks instead of the iterator, Zstandard alone is 44%, so no reader can go below about 6 CPU-s/GiB.

| Design | Verdict |
|---|---|
| Both replicas decode blocks | 27 instead of 32 CPU-s, which is 7% of a move. But a bug in that one reader could drop a row on both replicas, and the donor then deletes it. Not kept. |
| Only the confirmer does | No gain that showed |
| Pass compressed blocks or files on | Not built. [Every key holds its group](table-encoder.md#why-files-do-not-travel-as-they-are), an eighth of the rows is overwritten, which touches every block, and both replicas must still decompress every row to compare it. |

## Result

`scripts/measure-jobs --jobs move repair --rows-mib 4000 --merge-wait 4 --loaded-cache DIR`, with the builds in turn. The earlier build is the later one without the changes above and without the [gate of level 0](../bugs/level-0-collapse.md).
No row was wrong and no write failed. **The host took 8 to 850 CPU-s of each run, so these runs show no difference between the builds.** Two more, one of them with TLS, lost 850 and exceeded their timeout of 150 s, and printed nothing.

| Build | Stolen CPU-s | Move: MiB/s | CPU-s/GiB | Write p99: idle; moving | Repair: MiB/s | CPU-s/GiB | Write p99: idle; repairing |
|---|---|---|---|---|---|---|---|
| Before | 119 | 338 | 36 | 9.6; 43 | 435 | 8.7 | 9.6; 19 |
| Before | 295 | 404 | 35 | 6.7; 49 | 370 | 12 | 7.4; 25 |
| Before | 483 | 118 | 48 | 45; 136 | 246 | 13 | 8.3; 54 |
| After | 8 | 498 | 35 | 5.9; 45 | 385 | 12 | 7.8; 16 |
| After | 661 | 154 | 47 | 33; 95 | 227 | 9.6 | 31; 66 |
| After, `--tls` | 98 | 373 | 41 | 7.1; 43 | | | |
| After, `--latency-budget unlimited` | 448 | 431 | 35 | 6.8; 60 | | | |
| After, `--latency-budget 1ms` | 345 | 206 | 43 | 28; 47 | | | |
| After, `--server-rate 60MiB/s` | 149 | 205 | 38 | 7.7; 26 | | | |
| After, `--server-rate 25MiB/s` | 43 | 91 | 43 | 6.2; 11.3 | | | |

The p99 of 45 ms in the quietest run comes from two of its 16 intervals of 250 ms, at the first exports and the first commits. The median interval had 14 ms.
