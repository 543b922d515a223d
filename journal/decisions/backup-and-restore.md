# Backup and restore

## Telling an interrupted restore from a cluster that is not empty

Both have rows. The options, compared by reasoning:

| Option | Why not |
|---|---|
| A marker row | Users would see it, and it could collide with their keys. |
| A progress file beside the backup | The backup may be read-only, and the rerun may be on another machine. |
| Accept any cluster whose rows are a subset of the backup | An accidental rerun months later would bring deleted rows back. |
| **Chosen:** a stop and a start whose ids derive from the backup's checksums | |

The coordinator records command ids for good, so a stop without its start is an interrupted restore. Rows are written
with `SET NX` and compared when they exist, so no run can overwrite anything. That costs each replica a read per row: in
one server's profile `RocksDB.get` had 173 native samples and `put` 140.

## What `verify` calls mixed

One map version is not enough: two nights without a move share it. A file records every stop that was in effect around
its cut, and a set needs one stop in common. Recording only the oldest would reject a good backup during which another
tool released its own hold.

## A hold that outlives its backup

If a signal arrives while the stop is in flight, `start --stop-id` can overtake it and be rejected, and the stop then
holds for ever. So the cleanup first repeats the stop until it is known to be recorded.

## Speed and memory

Backups of 1.0 GiB (1.25 million rows, 9 shards, 3 servers), alternating, at a load average of 60 to 70 on 32 cores
and a shared disk. Wall times say little under that load.

| Version | Wall, s | CPU of the command, s | Peak RSS, MiB |
|---|---|---|---|
| 2 MiB blocks, one sync at the end, default heap | 10.6, 10.6, 9.3 | 10.0, 11.3, 10.7 | 1,202, 957, 940 |
| The same with a 64 MiB young generation (other runs) | 9.5, 5.4 | 13.1, 12.3 | 614, 612 |
| 256 KiB blocks, syncs in the background, 64 MiB young generation | 10.7, 9.8, 9.4 | 10.2, 10.1, 11.0 | 213, 201, 209 |

The live data was always a few pages; the rest was garbage that the default heap sizing let accumulate.

Other single runs, all on an overloaded machine. The goal of half the disk's bandwidth is not shown by any of them.

| Run | Load average | Result |
|---|---|---|
| Backup of an empty cluster | 49 | 1.9 s |
| Backup of 1.0 GiB, verification included | 54 to 319 | 5.0 to 19 s; `dd` with a sync wrote 1 GiB in 1.3 and 2.2 s |
| `verify` of 1.0 GiB, from the page cache | 54 to 78 | 1.4 to 2.5 s |
| Restore of 1.0 GiB into 6 shards on 3 servers | 70; 330 | 38 s; 121 s |

That restore was limited by the ordinary write path: each server used about 40 CPU-seconds for 1.25 million rows, half of
it on its event loop. Loading sorted files directly would avoid that, and was not tried.

## Restoring in batches

The `LOAD` operation carries 256 KiB of sorted rows. For routing and deduplication it is a write to its first key, so retries and moves needed
no new rule. It inserts all rows or none, and the rows of a refused batch take the old path, which also decides between a resumed restore and a
cluster that is not empty. The client cuts batches where the owner changes.

| Restore of 1 GiB into 9 shards on 3 servers, single runs | Wall | User CPU of a server; of the command |
|---|---|---|
| `SET NX` for each row | 12.3 s | 16.9 s; 13.5 s |
| Batches, with a read for each row (profiled) | 12.1 s | 15.5 s; 8.8 s |
| Batches, with one range scan each (profiled) | 6.4 s | 12.8 s; 8.0 s |

The wrong guess was that messages and write records were the cost. Of the time to apply a batch, reads were 46% and puts 32%. The last row also
includes the store's background writer, which arrived meanwhile and took the puts off the event loop. Now compaction uses about as much CPU as that loop.

The first version refused a batch if any row lay within its range. A test that counts operations showed that the snapshots of a rebalanced cluster
interleave, so that such batches took the slow path. A scan that finds rows is now followed by a read for each key.

## Backing up many shards

| Backup of 1 GiB from 400 shards on 16 local servers | Wall, s | User CPU, s |
|---|---|---|
| 16 streams on one client thread | 3.3, 3.2 | 11.8, 13.6 |
| 64 streams (with huge pages) | 3.4, 3.1 | 13.1, 12.4 |
| 64 streams on four client threads | 2.6, 2.4 | 14.1, 15.1 |
| The same with huge pages: dropped | 2.7, 2.8 | 13.8, 14.7 |
| **Chosen:** four client threads, without the optimizing compiler | 1.9, 2.0 | 4.2, 4.6 |

More streams gain nothing on loopback. They stay because a small shard costs about 15 round trips and two TLS handshakes, which probably explains
the 44 s on 400 machines; that run was not repeated. The compiler's cost is probably its profiling counters, which all threads share. Without
it `verify` of these files takes 0.6 s instead of 0.8, but that of 10 million small rows 1.1 s instead of 0.9.

## Scanning a large map

A restore first scans for rows, and a page of a scan ended after 4,096 chunks. With a limit of 262,144 chunks and 1,024 extents, `SCAN` of 100,000
rows in 18 million chunks took 2.1 s instead of 5.7. Ending the check for an empty extent at the first row gave 1.5 to 2.0 s, as on a tenth of
the chunks. A fragmented map still costs one quorum read for each run of chunks; prefetching those was not tried.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/snapshots.md) has the outline.

### `backup --output DIR`

Takes the same [cut](../../docs/operating/backup.md#the-cut) under the same short hold, then downloads one uncompressed, unencrypted file for each shard, up to 64 at a time,
and verifies them. [`restore DIR`](../../docs/operating/restore.md) loads them. All rows pass through this one process. The servers read them under the [pacer](../../docs/internals/transfers.md).

| Event | Result |
|---|---|
| A server is dead, or dies during the backup | The shard's download starts again on another replica. |
| No cut is one instant for `--timeout` | Exit 75. Raise `--max-pause` if round trips or log syncs are slow. |
| `DIR` already holds snapshots, or another backup is writing to it | Exit 2. Nothing changes. |
| A shard has no quorum for `--timeout` | Exit 75. The hold is released and the files are deleted. |
| SIGINT or SIGTERM | The hold is released and the files are deleted. |
| Someone releases the hold, or a restore is unfinished | Exit 3. |

### `verify DIR`

Needs no cluster. It reads every snapshot in `DIR`, whatever its name, and ignores other files. It exits 3 and names
the shards unless:

- every checksum matches, and no file is truncated;
- all files come from one history of one cluster, one stop and one map version, with no restore between them;
- every shard has exactly one file, including shards that own nothing;
- every position is claimed exactly once, and every row lies in a chunk that its shard claims.

A cluster that was created again or rolled back accepts an earlier stop id. `verify` tells the two stops apart by the history id and the stop's time in each file, and refuses a set that mixes formats 1 and 2.
Files of format 1, from 0.6.2 and earlier, have neither.

A file names every stop that was in effect at its cut. Pass `--stop-id ID`, also to `restore DIR`, to require your own stop in each file and ignore the others.
Without it, the files must share a stop, and no two may each name a stop that the other lacks, as two nights under one change freeze do. If two other tools'
stops caused that, `--stop-id` accepts the set. The reported time is that of the oldest file: the set has every write acknowledged before it.
