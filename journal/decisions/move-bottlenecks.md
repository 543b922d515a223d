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
