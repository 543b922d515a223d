# Merging layers in the repository

## Problem

Every 32nd backup was full, and no other ran meanwhile. At 100 TB a full upload takes at least 29 minutes, so a schedule of 5 minutes missed its recovery point every 160 minutes, and uploaded 16 TiB nine times a day.
Shards kept the deletes of 16 row versions, and every attempt takes a version. So 16 failed backups, or a schedule to another repository, also made a backup full. One server checked every file of the chain twice for each backup.

## Options

Compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Cumulative increments from the servers, each superseding the smaller ones | A day's layer scans a fifth of the store on two replicas, and would delay the next increment. Deletes and marks must last for the whole base. |
| A full upload beside the increments | Its cut stays pinned for hours on every replica, and a restart of two loses it. It also needs the substitution of layers that a merge needs. |
| A merge as the last stage of a backup | An abort would be too late for hours, and its failure would fail a published backup. |
| **A merge job, whose result the next backup uses** | Chosen. It reads no server's disk, resumes by part, and the base of a backup is always its predecessor. |

The price is that old rows are never read from the cluster again, and that an unconfirmed shard stays so until `backup --full`.

## No pin

The first plan pinned the inputs as a restore does, which needs an owner that can die. Instead the result lies in the directory of its newest input. A prune deletes that directory only if no backup has the input,
and only a backup whose base has it uses the result. A failed merge leaves its files there until that layer is replaced. `layers.pml` has a race for a directory of its own.

That placement would have lost data. A prune does not read the layers that all deleted backups share, and it identified a layer by its backup's id. It would have taken a merged layer for its input, and deleted the intact inputs of a damaged merge.
It now compares directories (`pruneKeepsTheInputsOfADamagedMerge`, and the race `merge-counts-as-shared`).

## What to merge

Find the oldest layer, from the eighth on, that is no larger than all newer ones together, and merge down to it. Fixed levels by age would not bound the count after uneven changes.
By calculation, a month of equal increments at 5 minutes has at most 17 layers, and each changed byte is written about 6 times. Deletes are too small to trigger that rule, so the base is also merged after 30 days.

A merge keeps the parts of its newest layer. Equal ranges of positions would give shorter chunk lists, but with scattered chunks every item would read every part of the small layers.
Chunks for which an input has all rows get a separate part, without deletes.

## Checks of files

At 4,000 shards and 18 layers, one check is 144,000 requests. The first version had every server check a share before the cut and after the upload. One silent server then outlasted each leadership of 3 s, and the simulator's backup never ended.
On 400 machines of one core, one server also read and checked the 4,000 new parts for over 110 s, and began again at each election.
Now a task takes 32 shards, checks a share of the base, and writes one record, which a repetition finds. A missing base file costs a second cut. Merges and prunes spread their checks too.

A command's backup checks its base. A schedule would repeat it 288 times a day, so it leaves it to its verifications,
and its prune checks only the successors of the deleted backups and the layers that prove them replaceable. A scheduled backup can so be published on a missing file, as it could on a corrupt one, until the next verification.
That was [reversed](../bugs/scheduled-backup-on-missing-base.md) for backups before the release.

## Delete records

The coordinator records each repository's base version, and sends the lowest with the row version. A shard keeps between 16 and 512 versions: each delete loops over them, and a move has a key range for each.
A repository without a backup for 8 days no longer counts, so that deleted keys leave the disks.

## Results

`SHARDFENCE_CHECKED_BACKUP_COUNT=100 python3 -m regressions merged-backups` took a backup each second through a reshard, step-downs, SIGKILL and an empty disk. All 106 exports equalled the writes, only the first backup was full, and its files were pruned.
`LayerMergeTest` compares 200 backups with the truth, under moves, splits, full uploads of single shards, overlapping merges and prunes.

## Not done

- Merges have run with few shards. Each item reads all input layers' chunk lists.
- A kept backup from between a merge's start and its first use also keeps the merged files, because they share a directory.
- The servers' verification follows `--server-rate` and the threads' priority, and not the latency budget, which controls only the disk and the transfers.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

What one backup uploads is a **layer**. A backup consists of its own layer and those of its base, and a restore reads them all. A **merge** combines the newest layers into one, inside the repository.
It reads nothing from the servers' disks, and changes no existing backup. The first backup after it uses the merged layer, and a prune frees the replaced ones once no kept backup needs them.

```
shardfence backup merge --repository R          # merges what is due; a schedule does this by itself
shardfence backup merge --repository R --all    # merges all layers, so that deleted rows leave the next backup
```

| Due | Layers merged |
|---|---|
| From the eighth on, a layer is no larger than all newer ones together | It and all newer ones. A backup so has at most 7 layers, plus one for each doubling of their size. |
| The oldest layer is 30 days older than the newest | All |

A merge of the oldest layer reads and writes as much as a full backup, and the repository needs that space until the earlier backups are pruned. Meanwhile a second merge takes the new layers.
`backup list --json` shows each backup's `layer_count`. Without merges, as in the nightly script, every 32nd backup is full. Any backup is full if its base has 256 layers.
The reads of merges and verifications count towards each server's [`--server-rate`](../../docs/concepts/balancer.md), and use two threads of low priority for each kind.
