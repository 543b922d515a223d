# A restore that outlived a rollback of disks exited 0 with missing rows

- **Found by** a model that read `Restore` after the fix of [outlive-1](outlive-1.md), which covered `export`, `import`, `snapshot` and `salvage`. It reproduced the bug on real nodes.
- **How it showed.** The disks of all nodes, or of one shard, returned to a copy that was taken after the fence. The command went on, lifted the fence and succeeded. The rows that it had loaded in between read as not found.
  Release 0.6.2 exited 0 with 58,729 of 150,000 rows. `restore --discard` likewise exited 0 and left 40,164 rows, whose deletes were lost.
- **Cause.** The restore token proves that the fence is still that of this run. A copy from the middle of the run has the same token, and nothing checked the rows again.
- **Fix.** `FencedWrites` runs the load and the discard. Its client records the log entry of each result, and a server reports those of its slice with the slice's completion.
  After the last write it replaces the token, as a resumed run does, and then `EntryCheck` asks every shard for those entries. A lost entry is exit 75. The fence stays, and the next run loads every row again.

| Rejected | Why |
|---|---|
| Count the cluster's keys at the end | It reads the whole cluster through one process. |
| Each server checks its own slice | It misses a rollback after that slice's end. |
| Only the check, without a new token | The finish command is retried for `--timeout`, so a rollback after the check lifted the fence. No copy from before the last write has the new token. |
| Check after the finish | The fence is gone by then, and clients have read absent rows. |

A first attempt to reproduce it by suspending the process missed three times, because the load of 150,000 rows ended between two samples of the directory's size. The test now rolls back from within the restore's source.

- **What remains.** One shard's disks that are rolled back after the check lose their rows, as they would after the command's exit.
- **Cost.** For each run, one more command in the audit log, one status query, and one round trip to each shard. Each slice's last reply has about 25 bytes for each shard that it wrote to.
  More than 1,024 elections in one shard during a run now fail it.
- **Tests.** `RollbackDuringRestoreTest`. Its three restores succeeded before the fix. The discard shares that code. Its rollback was run once by a script, and exited 75.
