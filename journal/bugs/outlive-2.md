# outlive-2: `verify DIR` accepts the files of two creations that used one stop id

A model testing the command line suspected it by reading, and another reproduced it. It is open.

A cluster took `stop --id tonight` and the snapshots of both shards. It was emptied and created again, took the same stop, and replaced only the file of shard 0.
`verify DIR --stop-id tonight` exited 0. With another id for the second stop, it exited 3.

## Cause

A file's header has the cluster id, the stop ids, the map version and the restore version. All four can repeat in another creation, and by reading also after a restore of volumes.

## Can the manual's procedures produce it?

`backup --output` cannot: its stop id is random, and it refuses a directory that holds snapshots. With `snapshot`, the operator must use the id and the directory of an earlier cluster's set again, at the same map
and restore versions, and then omit a shard or ignore the failure of its command. One cluster accepts an id only once, so a nightly script has a new one each night. The exception is `initial-stop`, which
every cluster that is created stopped has. A `snapshot` that runs across the replacement [now fails](outlive-1.md).

## Why it is not fixed

| Option | Why not |
|---|---|
| The time of each stop in the header | It would fix both cases, but it changes the file format, and the existing files would stay ambiguous. |
| A limit on the difference of the files' times | A valid set may be taken over any time. |

[The manual](../../docs/snapshots.md#verify-dir) now asks for a new id and directory for each set.

## Test

`BackupSetTest.snapshotOfALaterCreationWithTheSameStopIdIsRejected` is expected to fail. It writes the headers itself, so a fix must give them its new field.
