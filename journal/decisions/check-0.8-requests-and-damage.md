# Check of the fixes of requests and of damaged backups before 0.8.0

A model that wrote none of these fixes read them and attacked them on real processes. It found and fixed [floor-1](../bugs/floor-1.md).

## What was tried

| Fix | Trial | Result |
|---|---|---|
| callers-4 | One client sent increments and reads, beside pending reads of a dead shard, moves, pauses and kills. Once on this build, and once with one server of this build among nodes of 0.7.0. | 253,474 and 164,766 increments. Each had a sum of its own, none failed, every total was exact, and no read was stale. |
| callers-1 | `getAll` of 629,145 empty keys, 571,950 repeated and 331,129 distinct keys; 1,024 sets of 4 MiB; a watch; a comparison of 1 MiB. From the clients of this build and of 0.7.0, to servers of this build. | All were accepted. A batch of 1,024 deletes was `INVALID` only from the old client, with the message of the step limit. |
| callers-1, callers-2, callers-3, custody-3 | The scripts that had found them. | All pass. |
| custody-4 | Damage in a second repository beside a schedule; a good copy put back; corrupt and missing files in the scheduled repository, beside manual prunes. | The other repository's damage left the recovery point. Its prune worked again after a verification. The schedule had an intact backup within 15 s, 3 times of 3. |
| custody-4 | An increment published during a slow prune. | floor-1. |
| custody-1 | All replicas rolled back to between two backups, followed by more writes and a cut for another repository. | The next backup was full, began a new history, and had no discarded row. |

By reading, only writes use the sequence floor on a shard, in 0.7.0 too, and a cut's mark keeps only an entry that the shard has applied.
Not tried: 1,024 real leader changes, and the backup fixes in a mixed cluster.

## Changed tests

| Test | Verdict |
|---|---|
| `ExactlyOnceTest.sequenceFloorStaysAtTheOldestPendingWrite` | Only renamed. |
| `IncompleteRangesTest`, `ScrubTest` | They assert `refuses_rows` instead of the removed severity. As strict, and justified. |
| `BackupRestoreTest` | One more assertion. Its marker file is in the test's own directory. It checks the JSON field, and not the warning's text. |

The other test files only gained cases. No race was found in them by reading. The three new or extended cases of `cli` passed 2 runs of 2 on an overloaded machine.
