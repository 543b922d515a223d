# A second replica confirms each page of a backup

## Problem

A row that was missing or outdated on the uploading replica was so in the backup, with exit 0.

Reading the code showed a worse case. A `DEL` of that row writes no delete record on that replica, and afterwards all replicas have equal rows, so no scrub finds anything. An increment from that replica then keeps the deleted row, and so does every later one.
`WrongRowProcessTest` has both cases.

## Options

Every replica pins the cut at the same log index, so no new entry is needed. Compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Scrub before each backup | Three more reads, and it shows neither the cut nor its delete records. |
| The command compares one digest of the whole cut from two replicas | An upload continues from another replica's progress, so no replica's digest describes what was uploaded. A mismatch would also discard hours of work, and name no range. |
| **The reader asks another voter for the digest of each page, before it passes the page on** | Chosen. Whatever is in the repository is confirmed, so any replica may continue. The confirmer keeps no state. |

If the digests differ, the third replica is asked. An agreement counts only from a replica of another [origin](copy-confirmation.md), unless no replica disagrees. The range goes to the scrub, as for a move.

The first version still failed the test of the delete. A replica uploaded only the row versions for which it had records, so one that lacked the only record asked nobody. It now reads every version since the base.

## When nobody can confirm

Both other replicas may be down, or have restarted since the cut. Failing then would give up a night's backup for a fault that is much rarer than two restarts, at a time when the shard has little redundancy.
So at first the page was uploaded, and the server logged that. That was [too lenient](../bugs/unconfirmed-page.md): now only a shard with one live replica goes on, and any other takes a new cut.

## Cost

The servers read and check every row twice for each backup, also for an incremental one, and exchange two messages for each page. The two reads run at the same time.

## Not covered

`snapshot` pins its rows on the leader alone, without a log entry, so nothing can confirm them. The scrub does not repair a missing delete record: each increment that needs it passes to another replica.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

A server uploads two shards at a time, first those that it leads and then any other that no replica has begun, under the [pacer](../../docs/internals/transfers.md). Until a shard is uploaded, each of its replicas keeps the pinned rows on its
disk, also those that are overwritten, deleted or moved meanwhile.

A second replica reads each page of the cut too, so a row or a delete that one replica lacks is not left out. If the two differ, the third decides: the upload goes on, or moves to another replica, and the
[scrub](../../docs/operating/scrub.md#findings) repairs the wrong one. If no two independent replicas agree, the backup fails. A page is uploaded unconfirmed only if the shard has one live replica, in the view of both that replica and the coordinator. The result then warns, and lists the shard in
`unconfirmed_shards`, as do the increments on that backup. If another replica is alive but has lost the cut or stays silent, the job takes a new cut. A backup to files is confirmed in the same way, but fails at a difference; repeat it.

An incremental backup reads only the table files that a replica has written or received since the previous backup began. That is a few times the changed bytes, because compaction rewrites their neighbours.
A new or rebuilt replica reads all its rows once, and only a [scrub](../../docs/operating/scrub.md) or a full backup reads the other files. A backup is full with `--full`, after 31 incremental ones without a [merge](../../docs/operating/backup.md#layers-and-merges), if a file
of the previous one is missing, or if any shard's log does not contain the previous one's cut: in a new cluster, or when a restore of volume snapshots
or `recover --trust-disks` went back beyond it. The first backup after an upgrade from 0.5.0 or earlier is full too. A single shard uploads in full if it has dropped the records of its deletes. It keeps those of the last 16 backups,
to any repository, and those since the newest backup in each repository that has had one within 8 days. The limits are 512 backups, and a sixteenth of the shard's bytes or 4 MiB. Until then a deleted key stays on the servers' disks. Its value [leaves them by itself](../../docs/operating/disk-space.md#when-deleted-values-leave-the-disks).

| Event | Result |
|---|---|
| A server is dead or dies, or its disk takes a minute for a page | Another replica continues from the last file of 32 MiB. |
| An access to the repository hangs | It fails after 1 minute, or 4 on S3, plus 8 s for each MiB that it writes. On a server, another replica continues. |
| The cluster has no rows, and did not take the newest backup, as after its recreation | Exit 3, so that the nightly script prunes nothing before the restore. `--full` adds the empty backup. |
| The command's mount is lost | Exit 1, although the job may succeed. |
| Replicas of a shard restart or move before its upload ends | If no two still have the cut, the backup starts again from a new one, at the latest after `--timeout`. Exit 75 after three cuts. |
| The coordinator's leader changes | During the cut, the new leader releases the hold and cuts again. Later it continues the uploads. |
| A shard has no quorum, or the repository is full or unreachable, for `--timeout` | Exit 75, or 1 if the command itself meets the repository's error. |
| Any failure, or an abort | The hold and the pinned rows are released. This job or the next deletes the backup's files. |
| The job is paused, or the coordinators are down | The servers finish their uploads, and unpin after 10 idle minutes, or 30 s on a nearly full disk. |
| The repository has a complete but unpublished backup, of a job that failed after its commit or of a lost history | The next backup publishes it first. |
