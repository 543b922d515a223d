# Check of the merged fixes

A model that wrote none of the fixes tested them together at 40d1636e, on an overloaded machine.

## Finds

| Id | What happened | New |
|---|---|---|
| merged-2 | The start of a stop for volume snapshots did not finish in 30 s while a marked coordinator received nothing and the leader changed every 3 s. Its wait of 5 s restarts with each leader. Seed 73000187 showed it, and real processes did in 2 of 2 runs. | With 176bd427, by reading. 0.7.0 finished after 5.7 s. |
| merged-1 | With a heap of 384 MiB, 32 clients with pipelines of 4,000 writes of 1 kB to their own keys had 5 to 40 s without a successful write, in 5 of 5 runs. Three of those had no injected fault. With the default heap, one run with a failover had no error. | With 41348b82. Without it, and in 0.7.0, 0.4 to 7% of the writes failed, but they never stopped. |

## What held

| Run | Result |
|---|---|
| The recorder, for 130 s with its default faults, and for 90 s with wrong disks and restarts | The checker passed both, with 28 faults in the first and 3 wrong disks in the second. |
| From 0.7.0 node by node, back, forward again, and `upgrade finalize`, beside moves, step-downs and a backup schedule | All 10,500 rows, 1,488 increments, 1,411 watched transactions, 25 stops and 74 aborts were kept. The scrub found no difference. |
| The command line of 0.7.0 during that run | `status`, `upgrade status`, `shard list`, `backup`, `backup list` and `export` worked. Both releases exported the last backup with every row. |
| 300 seeds from 73000000 | 299 passed. The other is merged-2. |
| The reproductions of lineage-2, with 100 clients, and of sequel-1 | Both pass. Other inputs were not tried. |

## Changed tests

| Commit | Test | Verdict |
|---|---|---|
| d4ee5687 | `TraceConformanceTest` | Justified. Its seeds and assertions are the same, and the model must also accept the scripted trace. It no longer requires `DROP_COPY` from a run with random faults, which was a matter of chance. |
| 41348b82 | `DelayedCloseTest` | Stricter: an expected failure became an assertion. |
| e3f1413f | `RangeInstantTest` | One test added, none changed. |
| 4c2f33d4 | `RepeatedRestoreTest` | One test added, none changed. |
