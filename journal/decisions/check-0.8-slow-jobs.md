# Check of 0.8.0: abandoned merges, pins, slow loads and dense servers

A model that did not write them attacked the fixes of backups-9, known-54, sequel-4, longrun-4, extreme-1, slow-scan-call, reshard-bytes-total and voters-1, on separate processes of an overloaded machine. It found [pins-1](../bugs/pins-1.md), which is fixed.

## What held

| Trial | Result |
|---|---|
| Four rounds of prunes beside an aborted, a paused and a published merge, two of them also beside a local one, with 56 leader changes | Only the aborted merges lost their files. Every export and the final restore were exact. |
| Two such rounds at cluster version 8, with two nodes of the real 0.7.0 | Exact. The aborted merges keep their files there. |
| Volumes with a paused merge were restored after that merge had been published and used, and a prune followed | The layer stayed, and its backup was exact. |
| A throttled restore whose command was killed, beside leader changes and a prune by the repository's cluster | The pin held until the commit, and the job then released it. The rows were exact. |
| `--as-of` after a drill into another cluster, after a restore that was refused for a non-empty cluster, in the manual's undo, and in a repeated restore | It selected the expected backup. After a restore of an earlier backup it refused only the newest, also after a prune, until the next backup. |
| An import whose command was suspended, and a restore of which one file hung | Exit 75 after 121 and 127 s. The repetitions were exact. |
| Four imports of 50,000 rows, alternating with 8b5df027, at a load average above 200 | 11.9, 20.8, 20.0 and 15.9 s, against 12.1, 17.4, 19.6 and 19.6 s. That noise would hide a small cost. |
| Two aborts of incremental backups of 320 shards after their uploads, while the base's layer file hung | Backups to a second repository succeeded meanwhile, and so did the next ones to the first. |
| 412 whole scans with large and small tags, beside 22 reshards, pauses and kills | Every key came exactly once. |
| A reshard at 1 MiB/s after 60,000 deletes, under writes | It committed, and the rows were exact. |
| A restart with 67 MiB in `discarded/`, on a disk with no free byte | The server started, and deleted that directory. |

Not tried: S3, a clone whose original still merges, and a recovery of the coordinators during a merge.

## Side effects

- If a restore's command was closed and a prune has since deleted the unpinned backup, a repetition exits 3 although the restore has committed, also with its `--id`. The pin used to keep that backup. `jobs` shows the commit.
- By reading: a restore records the discard before the coordinators accept it. So one that they refuse also makes `--as-of` refuse the newest backup, until the next.

## Changed tests

| Test | Verdict |
|---|---|
| `VolumeMarkerTest` | Justified. The dropped assertion was an expected failure, which no node can satisfy ([known-22](../bugs/known-22.md)), and the README still lists that fault. The other expected failure is now a plain, stricter assertion. |
| `LayerMergeTest` | Stricter. It discards through a prune, and also requires that a published merge stays although the plan names it. |
| `ReportedBacklogTest` | As strict. The two earlier tests call the former constructor's setup, and keep their bounds. |
| `JobProgressTest` | As strict. Two constants became fields with the same defaults. |

None of the added tests starts a process. `ServerWorkersTest` uses threads, but repairs its cluster file only after all running tasks have reported, so it has no race.
