# outlive-2: `verify DIR` accepts the files of two creations that used one stop id

A model testing the command line suspected it by reading, and another reproduced it.

A cluster took `stop --id tonight` and the snapshots of both shards. It was emptied and created again, took the same stop, and replaced only the file of shard 0.
`verify DIR --stop-id tonight` exited 0. With another id for the second stop, it exited 3.

## Cause

A file's header has the cluster id, the stop ids, the map version and the restore version. All four can repeat in another creation, and by reading also after a restore of volumes.

## Can the manual's procedures produce it?

`backup --output` cannot: its stop id is random, and it refuses a directory that holds snapshots. With `snapshot`, the operator must use the id and the directory of an earlier cluster's set again, at the same map
and restore versions, and then omit a shard or ignore the failure of its command. One cluster accepts an id only once, so a nightly script has a new one each night. The exception is `initial-stop`, which
every cluster that is created stopped has. A `snapshot` that runs across the replacement [now fails](outlive-1.md).

## Fix

0.6.2 left it open, because the fix changes the file format. Format 2 adds the history id and the cluster time of each stop's log entry, and `verify` requires one value of each, also when a longer hold spans both stops.
A file of format 1 has 0 for both, so a set cannot mix formats. Two sets of format 1 stay ambiguous.

| Rejected | Why |
|---|---|
| The history id alone | A rollback of disks without `restore --volumes` keeps it. |
| The leadership id and index of the stop's entry | It identifies the entry as its time in microseconds does, but holds do not store it. Replicas that applied a stop under 0.6.2 would differ from one that applies it after the upgrade. |
| A limit on the difference of the files' times | A valid set may be taken over any time. |

## Tests

`RollbackDuringCommandTest.verifyRefusesTheSnapshotsOfTwoUsesOfAStopId` on real processes, two tests in `BackupSetTest`, and `ReleasedSnapshotsTest` for format 1.
