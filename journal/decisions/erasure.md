# How long deleted values stay on the servers' disks

## Problem

The manual said that a deleted value does not stay on the servers' disks. A model acting as an operator found one in four files 3.5 minutes after its `DEL`, and 130,086 e-mail addresses in the log of a server
that had left through `node remove --wait`. Neither had a bound:

- A log segment ends only when it is full, and three freed ones wait to be overwritten. An idle or removed server kept up to 128 MiB of old entries for ever.
- The store rewrites a file for its garbage only if it would shrink by a tenth. RocksDB's default moved a deletion down after 30 days, but a value that a snapshot needed at that moment then stayed in the last level for ever.

## The log

`Eraser` has the store begin a new segment in a new file, delete the free files, copy the few live entries forward, and delete the older segments instead of recycling them. It does so every hour, 10 minutes after a start,
and when a replica has been removed. An entry that was still live at one erasure goes at the next, so the bound is two hours.

| Other option, by reasoning | Why not |
|---|---|
| Never recycle files | Each commit to a new file also commits the file system's journal, which recycling was introduced to avoid. It also leaves the newest segment. |
| Overwrite freed files with zeros | It doubles the log's writes. |
| Always copy the live entries | Beside an absent member they are up to 64 GiB, and hold the deleted values themselves. They are copied only up to one segment. |

It costs one new file an hour, and the journal commits of up to four segments that would have been recycled.

## The tables

| Option | Verdict |
|---|---|
| RocksDB's `ttl` of 7 days | Chosen. It pushes each deletion and overwrite to the last level. An idle store does so too, because RocksDB wakes up to check. |
| Its periodic compaction, every 21 days | Chosen, for the values that a snapshot kept in the last level. `TableErasureTest` has that case. |
| `bottommost_file_compaction_delay` of a day instead | Rejected: it rewrites every ingested file once, a day after each move. |
| A `ttl` of a day | Rejected: scattered changes touch every file, so it rewrites the whole store daily, and an incremental backup could skip no file. |
| Compact the file of each deleted key at once | Rejected: 24 MiB for one row. |

By arithmetic, a server with 750 GB whose rows never change rewrites 0.4 MB/s for this. One whose rows change by 2% a day already rewrites its last level about every five days, and pays nothing. Neither was measured.

A wrong guess: that a removed server's tables needed nothing, because a deleted replica's files are unlinked. The test on real processes still found rows in two files of level 0 after two minutes.
A small replica is deleted key by key, and nothing compacts an idle store. A server without replicas now compacts its whole store at each erasure.

Another: the test of the snapshot's case first found the value gone. RocksDB's compactions ignore a snapshot at sequence 0, and the test had only ingested. A node writes its own records before any snapshot.

## What is not covered

Deleting a file does not overwrite its blocks; that needs an encrypted volume. `diverged/`, `damaged-TIME/` and `saved-rows/` may hold the only copy of a row, so no timer deletes them, and `health` lists them.
No command forces or confirms an erasure.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/disk-space.md) has the outline.

No read returns a deleted or overwritten value, but the servers' files keep it for a while.

| Where | It is gone after | Longer if |
|---|---|---|
| The Raft log | 2 hours | A server that shares a shard with this one is down, so that the log is kept for it; or less than half of the reserve is free |
| Table files | 8 days; 29 if a reader's snapshot needed the value during a compaction | A long reader still needs it. On a [new replica](../../docs/internals/transfers.md#whole-replicas) the time counts from its arrival. |
| A replica that has moved away | Seconds, as above | It had at most 128 keys, which are deleted one by one, as in the row above |
| A removed server | Seconds after its last replica has left. Keep it running for a minute after `node remove --wait`. | It is down; then wipe its data directory. |
| `damaged/` and `discarded/` | The node has [replaced its stores](../../docs/operating/scrub.md#damage-that-all-replicas-share), and rebuilt its replicas. | |
| `diverged/`, `damaged-TIME/` and `saved-rows/` | You delete them. `health` lists them. | |

The times count while the server runs. Backups keep a value until they are pruned. These bounds are not for keys: a deleted key stays in a record for [16 to 512 backups](../../docs/operating/backup.md#the-upload). Deleting a file does not overwrite its blocks, so use an encrypted volume where that matters.
