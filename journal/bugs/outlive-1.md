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

## Fix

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

## What remains

A restore of volumes is not detected if no leader answers the check, which warns, or if the snapshots have the audit record that was the latest when the command began. That
needs a command that began before the snapshots' hold was released, and that still runs after their restore. Detecting it needs a history id in the shards' replies.

A model testing [closing-2](closing-2.md) found two ways in which a running leader does not answer (epilogue-1). Each time `export` warned, and exited 0 with a few hundred of 30,001 rows. Neither fix was tried.

- The sole coordinator was replaced after the snapshots, and the restore brought back one that the client does not know. The client ignores a server's lower topology version, which could serve as evidence.
- The cluster file names a removed coordinator that still runs, and whose successor was replaced too.

Without a leader, any node answers for the creation id. Beside a server of a former creation, the command can then exit 75 [without a replacement](closing-1.md), and may be repeated.

## Tests

`ReplacedClusterTest` replaces the cluster under `export` and `snapshot`, in both ways. `HistoryCheckTest` covers the search and the absent leader.

`HistoryCheckTest.restoreOfVolumesFromAfterTheStartOfTheCommandFails` is expected to fail. Its fake cluster has only a topology and an audit log, so a fix must add the history id to it.
