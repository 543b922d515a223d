# Check of the cheaper backups and of saved cuts

A model that wrote none of them attacked a4d32b03, 84122c7c, d3269f88 ([fixed costs](backup-fixed-costs.md)), fccd45f4 ([aging-1](../bugs/aging-1.md)) and b10d680c on real processes, with an S3 mock on an overloaded machine.
It saw no wrong or missing row. It found and fixed [upload-1](../bugs/upload-1.md) and [upload-2](../bugs/upload-2.md), both new with fccd45f4.

## What held

| Run | Result |
|---|---|
| 104 shards, a sequential writer, submitted reshards, a step-down every few seconds, and 1.5% of S3 requests failing, some of which were applied up to 15 s late | All 9 backups were one instant of the writer's history. So was the restore after 4 prunes. |
| The same with two coordinators and two servers of this build among nodes of 0.7.0, and the commands of both | The same, for 8 backups |
| Overwrites, deletes and reshards under a paused backup, one server killed while it saved, then all killed twice | The exact rows of the first cut, twice for an incremental backup. Once for a full one, without the kill during the save. No checkpoint stayed after the first run. |
| A cut at cluster version 8, then `upgrade finalize` and a crash of all servers | No checkpoint before the finalization, and the exact rows after it |
| A server that is down when the backup ends | It deleted its checkpoints 602 s after its start. |
| 300 replicas on each server | Saving took 40 s and about 70 MiB. No write failed, and the slowest batch took 488 ms, against 204 ms before. |
| A missing, truncated or corrupt data file or part, among 300 shards | Exit 3 each time. A corrupt part is found only after the fence, as the design says. |
| A restore of 266 MiB, mostly one tag, from 25 layers; an empty backup; one whose rows were all deleted | The exact rows |
| The scripts of jobs-5 and known-13, and of backups-1 with the late write at the `assembled` object | Pass. The unadapted script of backups-1 still fails in its setup. |

## Tests

| Test | Verdict |
|---|---|
| `BackupScalingTest`, `BackupCommandOutcomeTest`, `IngestionWaitTest` | Expected failures became plain assertions, as strict or stricter. |
| `CutPauseTest`, `DamagedRowTest`, `ClusterFileTest`, `ScriptedShard` | Moved, adapted to signatures, or extended. No assertion is weaker. |
| `CrashedCutTest` | Stricter in its crashes and its check of the rows. Its crashes now follow the first minute, so the earlier case of two crashes within it is a documented limit and no longer an expected failure. |
| `OldBackupBaseTest` | Justified: the fixed case passes, and the case with deletes is still expected to fail. |
| The added `CutCostTest`, `RequestCountTest`, `ViewCheckpointsTest` and `BuilderSelectorTest` | None starts a process. Reading the first three showed no race, and `ViewCheckpointsTest`, which has real threads, passed every repetition. |
| `SlowBackupServerTest`, which is older | Its step-down sent only the audit record, and the leader stayed. It now sends the request and asserts a new term after each. The backup still commits, through three leader changes. |
