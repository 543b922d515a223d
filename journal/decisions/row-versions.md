# Row versions and delete records

## Problem

An incremental backup must follow changed rows and deletes, because compactions and moves rewrite every file. Format 3 stored a value bare and
left no trace of a delete. The change had to keep four things: old rows are not rewritten, a `SET` reads nothing, table files treat
values as opaque, and replicas stay byte for byte equal, or the scrub would outvote one.

The options were compared by reasoning. Only the chosen ones were built.

## Telling a new value from an old one

An old value is arbitrary bytes, so no header is unambiguous.

| Option | Why not |
|---|---|
| Rewrite every row in the migration | An outage that grows with the data: 18 s for 1.5 GB in the last one, which only read them. |
| A second table from key to version | Two puts for each `SET`, and a second set of table files in each move. |
| New rows under another table byte | Two lookups for each `GET`, a merge in each scan, and a tombstone for each `SET`, for ever. |
| A constant 16-byte suffix | Someone who has read the source can store such a value in 0.3.0, and gets it back truncated. Also, a log entry that 0.3.0 applied on one replica and 0.4.0 replays on another would be stored differently. |
| **A random suffix that the coordinator chooses at the first backup** | Chosen. |

The 12-byte marker does not exist until every value that is stored bare has been written, and users never see it. A collision has a chance of 2^-96 a row.
It arrives in a directive, so it is in the shard's log and every replica switches at the same index. A cluster that never backs up to a repository
stores what it did before. Afterwards a `SET` does the same one allocation, one copy and one put, of 16 bytes more.

## What the version is

A counter that the coordinator raises for each backup. A log index is not comparable between shards, and a timestamp would need a clock that moves
with each chunk. A backup records the lowest version among its cuts, and the next one takes every row at or above that. So correctness does not depend
on all shards having seen the newest version; only the size does. A recipient's version is never below that of a row it serves, because the directive
that commits a move is built after the donor froze.

The price: a version says between which two backups a row was written, and no more. Restoring to any time would need the log as well.

A rollback broke both assumptions, that there is one marker and that versions only grow: see [shard-history.md](shard-history.md).

## Deletes

The first plan was a tombstone in the row's own slot, which travels in table files for free. But every existence check would have to read the value,
scans would have to skip tombstones, and removing them would need a replicated scan of all rows.

Instead a table is keyed by (version, position, key), so a whole version is dropped by one range deletion. A record only says "absent at some time in
this version", which stays true after a rewrite or a move, so nothing updates it and the row prevails in a merge. A copy sends the records in log batches
between its scan and its changes.

Two mistakes were found while reasoning about it:

- Letting the recipient stamp a caught-up delete with its own version loses a row. If the recipient is one version ahead, and the key is deleted and
  written again on the donor, the next backup has the delete and not the row. The batch carries the donor's version, taken before its read.
- A budget of a sixteenth of the shard's present bytes makes a draining shard drop its records, and every recipient then uploads in full. The budget
  follows the peak instead.

A shard that has dropped records knows from which version it is complete, passes that on in `PrepareMove`, and uploads in full when asked for more.

## Migration

From format 3 only the version in `identity.properties` changes. A cluster that 0.3.0 had filled with 960 MiB was killed during a reshard. It served
4.8 s after `local up`, where the empty 0.3.0 cluster had taken 4.1 s (busy machine). The reshard committed, and every row was in the first backup.

From format 2 every row is still read, for the chunk sizes. A sample is keyed by each row's hash, so reading a part of a chunk and scaling up would
count each later overwrite of an unread row twice.

Before it marks a directory, a migration now runs both stores in a subdirectory. A trial finds whatever the stores need, where a list of checks would
find only what we thought of. On ramfs, which lacks direct I/O, 0.3.0 left `3-migrating`, and this version leaves `2`.
