# outlive-1: a command that outlived its cluster exited 0 with missing rows

A model testing the command line suspected it by reading. Another reproduced it on real processes: it suspended each command in the middle of 60,000 rows, replaced the cluster, and continued the command.

| Command | Recreated from the same file | Restored from volumes | With the fix, in both cases |
|---|---|---|---|
| `export` | Exit 0, 650 rows | Exit 0, 521 rows | Exit 75 |
| `import` | Exit 0, 55,926 rows in the cluster | The same | Exit 75 |
| `snapshot` | Exit 0, with the new cluster's shard | The same | Exit 75 |
| `salvage` | Exit 3, with the new cluster's rows as `older` | Exit 1, at the lost connection | Exit 1, at the lost connection |
| `backup --output` | Exit 75 | Exit 75 | Unchanged |

By reading, `salvage` could also exit 0, once the new replica had applied as many entries as the old one. `backup --output` needs no fix: only the old processes had its cut.

## Cause

The data client follows a replaced cluster on purpose, and a scan's cursor is valid in every cluster. `snapshot` starts again after a lost connection, and found an acknowledged stop:
the initial one of a cluster that is created stopped, or that of the volumes.

## The first fix, in 0.6.2

`HistoryCheck` reads the creation id and the latest audit record before the first row, and again after the last. A difference is exit 75, and the file gets no name.
`hold-while` releases its hold after the snapshots, so restored coordinators lack that record and all later ones. A record is compared by its command and its time in microseconds.

| Option | Why not |
|---|---|
| The creation id alone | A restore of volumes keeps it. |
| The client's `RollbackCheck` | It needs a topology or a map that has changed since the snapshots. |
| Each shard's applied index and leadership id | Both grow again after a restore, as after a restart. |
| Failing once every connection has closed | A restart of the cluster would fail a long import that is correct. |
| A record of its own in the audit log | `export` and `import` work without the coordinators. |

The first draft read the topology's `creation_id` field, which is 0 in a cluster that 0.5.0 created. It would have refused every export there.

## Cost

Two topology queries, and about 2 log2(n) reads of an audit log of n records. Without a coordinator leader, `export` and `import` take 5 s longer and warn. If the leader is lost during
the command, the end waits for `--timeout` before it warns. A rollback or a new bootstrap of only the coordinators also fails the command, although its rows are complete.

## What that left open

A restore of volumes is not detected if no leader answers the check, which warns, or if the snapshots have the audit record that was the latest when the command began. That
needs a command that began before the snapshots' hold was released, and that still runs after their restore. Detecting it needs a history id in the shards' replies.

A model testing [closing-2](closing-2.md) found two ways in which a running leader does not answer (epilogue-1). Each time `export` warned, and exited 0 with a few hundred of 30,001 rows. Neither fix was tried.

- The sole coordinator was replaced after the snapshots, and the restore brought back one that the client does not know. The client ignores a server's lower topology version, which could serve as evidence.
- The cluster file names a removed coordinator that still runs, and whose successor was replaced too.

Without a leader, any node answers for the creation id. Beside a server of a former creation, the command can then exit 75 [without a replacement](closing-1.md), and may be repeated.

## The second fix: the shards are the witnesses

The first fix asked the coordinators about the shards. The row "Both grow again after a restore" above was a wrong guess: an index and a leadership id do grow again, but a log
either contains a given pair of them or does not, because leadership ids are not repeated. `ShardHistory` already answered that for copies and backups, and now records every entry.

`export` and `import` ask for the applied entry in each result, and every reply to a scan, a chunk list or the opening of a snapshot has it. The client keeps the highest index of each leadership,
and `EntryCheck` ends with a linearizable `CheckEntries` on each shard. "No", "too old" and silence are exit 75. `HistoryCheck` is deleted, and with it both cases of epilogue-1, the warning that `--json` omitted, and 5 s without a coordinator leader.

| Option | Verdict |
|---|---|
| Read each shard's entry only at the start, and check it at the end | Misses a rollback to a copy from the middle of an import. |
| No read at the start | Misses a rollback that precedes the export's first read of the one shard that lost a write. So `export` first waits for the owners of its selection. `import` needs only its own results. |
| The entry in every client's results | About 20 bytes and two allocations for each operation. It is a flag of the operation instead. |
| Record only each leadership's first index | It saves a write for each entry, but Raft's own entries are not passed to the state machine, so the last index of a leadership would be a guess. |
| A linearizable check for `salvage` | Its shard may have no leader. Each page request carries the entry of that replica's previous page. A replica that is merely behind does not fail it, because its rows may be the last copy; they are reported as older. |
| Delete `OwnershipCheck` | Not possible. A donor that is rolled back before the export begins still claims its former chunks, in the same history. A silent shard is now exit 75 for an export of all rows. |
| Delete the client's `RollbackCheck` | Not possible. It resets the routes of a long-lived client after a rollback that keeps the history id, such as `recover --trust-disks` on old disks. No command relies on it for its result. |

**Cost.** One more key of about 20 bytes in the store's batch for each shard entry, always the same key within a leadership. One round trip to each shard at a command's end, and one more at the start of `export`.
The limit of 1,024 leaderships now counts every leadership that applied an entry.

**What remains.** Disks that are rolled back without `restore --volumes`, before a command has had any reply from their shard, look as if that had happened before the command began. The first fix noticed
this case if the audit log had lost a record. The command's result is still true of one state of the cluster.

## Tests

`ReplacedClusterTest` replaces the cluster under real `export` and `import` processes, in both ways. `RollbackDuringCommandTest` has the rollback to a copy from the middle of a command,
the shard that is rolled back before its first read, the snapshot, the salvage, and the silent shard.
The snapshot left the first test after it exited 0 there: its process was suspended before its first request, so it had in effect begun after the rollback.
