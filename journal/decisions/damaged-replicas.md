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
