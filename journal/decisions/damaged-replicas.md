# Unreadable blocks, hung reads, and a shard with no whole replica

## Problems

Each was reproduced on 0.3.0. For the real processes a preloaded library made `pread` of table files fail or block; 2,000 rows of 4 kB were then read once.

| Input | 0.3.0 | Now |
|---|---|---|
| One block of the leader returns `EIO` | The server exits | No read fails, the slowest takes 0.13 s, and the replica is whole again within 8 s |
| The leader's reads block | 7 of 7 reads fail in 15 s, and `health` exits 0 | 1 of 2,000 fails, and `health` exits 3 |
| Simulator: one replica meets damage, and both peers have damage that nothing has read | It discards its rows on a peer's offer, and the export then fails | All three keep their rows |
| One block in level 0 returns `EIO` on all three servers | By reading: all exit | All stay up, and `salvage` saves 2,000 of 2,000 rows |

The third explains a `status` that listed two of three damaged replicas: the third had no state left to be damaged, and was counted as a source.

## Keeping the last copy

| Option | Verdict |
|---|---|
| Receive the snapshot beside the old state | Needs the space twice. |
| Replace the old state range by range | An interrupted rebuild leaves rows of two log indexes, which `salvage` would have to tell apart. |
| **The source reads all its rows before it offers** | Chosen. It costs one more read of the shard on each peer, and only for a damaged receiver. |

The source refuses requests until it has finished, with a new storage snapshot for each page. So no offer times out, no log accumulates for it, and the receiver asks the other peer meanwhile,
which is what makes `status` complete.

## Salvage

Reading the data directories offline would work without servers, but they are on three machines, and the acknowledged writes since the last flush are only in a log whose commit index is not stored.
The running replicas have applied those, so `salvage` asks them. The store reports damage by file, but returns the rows before the bad block, and a seek behind the block works. The client fills each gap
from another replica, and only if all fail does it search for the gap's end, by doubling and halving a step over the positions. With the same block damaged on all three, fewer than 10 rows of 2,000 are lost.
Rows of one `{tag}` share a position, so there the rest of the tag was lost, until 0.6.0 searched the keys too.

## Level 0

Such a file mixes all replicas and the node's own records, `DeleteFilesInRanges` skips level 0, and no later file can be compacted past it. A rebuild would meet the same file again. No way to
drop it from an open database was found. So it costs all replicas of that server. The process stays up, since its router works and `salvage` needs it.

## `EIO`

RocksJava gives no error number, and the system's text is localized. The test is RocksDB's own prefix, `While pread`. Any I/O error that names a table file would have included the descriptor limit,
and rebuilt healthy replicas. A directory in place of the file does not provoke the error in a test: RocksDB checks the size first.

## Hung reads

The store only names its oldest running point read, and the Raft host times it with the clock that stands still in a pause. A timestamp in the store would call every `SIGSTOP` a hung disk.
Pages are not timed, because one may legitimately skip deleted keys for seconds. The limit is that of a sync, 2 s, so the read that meets the hang first fails at the router's 1.8 s.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/scrub.md) has the outline.

```sh
shardfence salvage --shard 3 --output shard-3.jsonl
```

It needs a majority of the coordinators, but no shard leader. If none of the shard's servers answers, the file is empty and all the shard's ranges are `lost`. It saves the chunks that the chunk map gives to the shard,
also those of a committed move that the shard has not applied. It reads the replica that has applied most, and takes each damaged block's rows from another.
A replica whose history was lost in a restore of volumes or through `recover --trust-disks` comes last.
Run it before you restart those servers: a restarted replica may meet the damage before it has replayed its last writes.

The first run places a hold named `salvage`. **The hold stays**, so that the files of all shards follow one map. `shardfence start --hold salvage` releases it.
Coordinators that have [logged a rollback](../../docs/operating/coordinator-recovery.md) move nothing, so it places no hold on them.

Exit 0 means that the file has every write that the shard acknowledged before the run. That is proved if all replicas answer and have replayed their logs, or if one
has applied all that the logs of a majority hold. Otherwise the file has every readable row, and `salvage` exits 3:

| It prints | With `--json` | Meaning |
|---|---|---|
| `lost` | `lost_ranges` | No replica that answers can read these positions. A range `A..B` excludes `B`. |
| `older` | `older_ranges` | These rows are from a replica that stopped earlier or holds a lost history, and may lack the writes since. |
| `warning` | `warnings` | Any row may lack its last writes, because replicas did not answer, have not replayed their logs, or hold two histories without a majority for either. If you can, start them and salvage again. During an unfinished restore, the rows that it has not loaded are missing. After a [rollback of the coordinators](../../docs/internals/rollback.md), or if the shard has a later map than theirs or owns chunks although they list it as forming, the file follows the shard's own chunks instead of the map. |

To move the rows to a new cluster:

1. Stop the applications' writes.
2. Salvage **every** shard, also the healthy ones. All runs must print the same map version, as they do unless the hold is released in between.
3. `import` each file into a new, **empty** cluster. Do not restore a backup into it: the files hold no deletes, so rows deleted since the backup would return.
4. For each `lost` range, run `export --repository R --range A..B --output FILE`, and `import` that file without `--overwrite`. Only these ranges are as old as the backup.
