# Naming a shard's history

## Problem

A copy's cursor counted the donor's changes, and a backup's base was a row version. Both are counters. A restore of volume snapshots,
`recover --trust-disks` and a recreated cluster make a shard count again from a lower value, while the recipient or the repository keeps the higher one.
Five scripts showed lost writes, wrong values and wrong backups on real processes: [backup-11](../bugs/backup-11.md), [moves-4](../bugs/moves-4.md),
[backup-2](../bugs/backup-2.md), [backup-8](../bugs/backup-8.md) and [leads-7](../bugs/leads-7.md).

## An entry's id

An entry is named by its index and the id that Raft gives the leadership that wrote it, which has 32 random bits. One leadership writes one sequence, so a log that has an entry of
that leadership at the index or later has the entry. `ShardHistory` keeps the last index for each leadership, and only for entries that something can name:
cuts, and the beginning and the changes of an outgoing copy. A write outside a copy costs nothing more, and an entry that changes a copy costs one small put.

The options were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| The Raft term and index | Terms repeat after a rollback. |
| A hash chain over the changes | It compares only equal lengths, and the donor is usually ahead of its recipient. |
| The ids of recent backups in each shard | A backup has several attempts, and a volume snapshot can fall between two. Many attempts would also evict the base. |
| A digest of the row marker in the manifest | It tells clusters apart, but not two histories of one. |
| A new history id at each `recover` | A restore of volume snapshots runs no command. |
| **The last index by leadership id** | Chosen. Bounded at 1,024; an older entry counts as lost, which is safe. |

## Copies

The cursor carries the donor's last change *after* the batch's read. The first plan was the last change that the cursor counts, but a batch may carry newer
values than its count says. `history.pml` has that as the race `cursor-omits-later-reads`.

A donor's leader that lacks the entry may only be deposed, or behind the follower that exported a file. It confirms a read, checks again, and then reports
`MISMATCH`, which already restarted copies. The report comes from memory, because a replicated state other than `FROZEN` would end the freeze of a move that may have committed.

Two further paths compared only counts. A `Prepare` without a batch can follow refused batches, and a recipient can be prepared already when its donor is rolled back.
So `Prepare` and both receipts name the entry too.

A dropped copy used to leave its delete records, because "absent at some time" stayed true. It is false if the donor has lost that delete, and the next copy brings
the row with its older version; an incremental backup would then delete it. A dropped copy now takes its records with it.

## Backups

The manifest has the id of each shard's cut, and the next backup asks each shard for its own while it cuts. The first plan let each shard decide for its own upload.
But a chunk may have moved from a shard that lost the base to one that has it (`only-owner-checks-base`), so one missing cut makes the whole backup full.
This replaces the check of the coordinator's record of the base.

## Markers

"Never change the marker" is not enough. After a restore across the first backup, some shards have a marker and the coordinator and other shards have none, so
a move gives marked rows to a shard that cannot read them. Making the coordinator adopt a reported marker races with the next backup while that shard is down.
Instead a shard recognizes a set of markers, and a commit merges the donor's set and version into the recipient's. Nothing has to agree.

A rolled-back coordinator's version is below the shards' for as many backups as it lost. Those incremental backups repeat some rows, and miss none.

## Cost

- The first backup after the upgrade is full. So is one after a rollback beyond the previous backup.
- A copy that 0.5.0 began [restarts](../bugs/upgrade-2.md).
- The model and the code were written together, not the model first.
