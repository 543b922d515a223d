# Copies filled level 0 until users' writes failed

## Seen

12 servers of 4 cores, with chunks of 56 MiB and 6,000 writes a second, ran a rebalance and a reshard under a stop every 0.3 s. For 42 s the median write took 1.8 s, and 37,902 operations failed. No answer was wrong.

RocksDB's log of one recipient shows the cycle. A compaction of level 0 spans nearly all keys, so a file that is ingested meanwhile lands in level 0.

| Compaction of level 0 | Files | Output, MB | Seconds | Files ingested into level 0 meanwhile |
|---|---|---|---|---|
| Of flushes | 10 | 62 | 4 | 11 |
| Of those files | 8 | 202 | 10 | About 60 |
| Of those | 43 | 699 | 18 | About 40 |

Level 0 reached 59 files. The [throttle](../decisions/write-throttle.md) slows users from 16 files and stops the writer at 56, and it never counted an ingestion, which has no bytes in memory.

The writer thread did wait for such a compaction before an ingestion. But all writes and snapshots wait behind it, so it gives up after 2 s, when writes queue up, or when a page read waits. On a server that also exports or catches up, one always does.

## Fix

The wait now comes before the entry is logged, where it delays nothing else. A recipient's leader logs a file once every member reports that it holds it, and a member now reports that only when its store can take the file (`IngestionGate`).

| The store | Reported as held |
|---|---|
| Compacts level 0, or that compaction is due | No file |
| The same, 30 s after the last ingestion, with fewer than 14 files in level 0 | One file of each replica, so that copies advance where such a compaction always runs. All members select the first in the order of the scans. |

The leader asks every 200 ms, so the files of that interval can still land in level 0. An entry that is in the log is ingested as before, and no message changed. A waiting file also makes the compaction urgent, as an ingestion does.

| Option | Verdict |
|---|---|
| Delay the fetch, or its verdict | A member that has reported dozens of files gets them all at once when a slower member reports too. |
| Do not count ingested files in the throttle | Users would go on, but nothing would bound level 0, and each file would be rewritten three times. |
| Let the writer wait longer | It stops users' writes. |

Rebuilds do not pass this gate. The store refuses their store files during such a compaction anyway.

## The first version stalled

It paused for only 6 s, and then admitted one file of each replica after another until level 0 had 14. On 12 machines, of which the host took up to 55%, no operation failed any more under stops and aborts.
But three servers still ingested 61 to 116 files into level 0, and a rebalance sent nothing for 38 of its 107 s while the slowest recipient compacted. One server's log shows two faults:

- RocksDB merges the files of level 0 among themselves, so their count stayed low while 45 arrived during one compaction. The next one then had 185 MB, outlasted the pause too, and so kept the cycle going.
- Between two compactions of level 0, none ran for 0.7 s. The gate opened, and the second one began among the admitted files.

By reading, two members could also each select another single file, because each took its own oldest request.

## The final version on 12 machines

[One run](../decisions/growth-with-machines.md#12-servers-with-the-final-gate-commit-253ca09c) repeated the sizes and the load of the collapse, and its stops and aborts on 12 servers and then on 11. Each column had other machines and another commit.

| | No gate | First version | Final version |
|---|---|---|---|
| Time lost to other tenants | 3% | 20% | 12% |
| Rebalance, s | 24, 25 | 107 | 22, 14 |
| Reshard, s | 28 | 49, 118 | 22, 46 |
| Most files that a server ingested into level 0 | 130 | 116 | 4, of about 1,600 |
| Error replies under stops and aborts | 37,902 | 0 | 0 |
| Median write under aborts, ms | 1,782 | 15 | 12, 18 |

Level 0 had at most 19 files. This load overwrote no preloaded row, and its aborts copied less than those of the earlier runs.

## Tests

`TableCopyTest` and `IngestionGateTest` check the rule, and `RocksStateStoreTest` that a real store closes and opens the gate.

The collapse was not reproduced on one machine. Under a closed loop of writes, 8 of about 700 ingested files landed in level 0 without the gate, and none of 546 with it. Both runs ended early, when the overloaded machine's coordinators timed out.
