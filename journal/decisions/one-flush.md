# One flush for each commit

## Problem

Since [torn-1](../bugs/torn-1.md), each commit synced the segment and then the marker with the copy of its last page. Every write, move and stop waits for several commits in series.
On a quiet machine a commit of 333 bytes took 162 to 206 µs with one `fdatasync`, and 346 to 431 µs with two.

## Options

| Option | Commit, µs | Why not |
|---|---|---|
| Two files, synced in parallel | 241 to 302 | A second thread, and still two flushes |
| Pad each commit to a page, with direct I/O | 149 to 193 | The log grew up to twelve times as fast. |
| Two slots, with direct writes | 233 to 283 | Slower than buffered ones |
| **Chosen:** two slots in the segment | 183 to 241 | |

torn-1 had rejected slots because a start cannot tell whether the last commit was synced, and so would rewrite acknowledged pages. It need not know: it syncs, and then reads the device with direct I/O. What it sees is then durable.

## Design

[The format](../../runtime/storage/README.md#segmented-log) has the rules. These parts were not obvious.

- **The proof of completion costs no flush.** After its sync a commit writes the other slot, which the next commit overwrites anyway. So damage to the last commit is detected after any kill, and after a power failure unless it came
  within the kernel's writeback delay. An empty commit on an idle log would have needed a timer, and could have delayed the next commit.
- **The second sync is a sync of that slot.** Raft asks for it when a group in the commit has fewer than three voters. The voters count, not the target, because a group that grows from one replica is not yet protected.
- **After a second sync, the next commit overwrites the first slot.** The first version kept alternating. A torn commit then destroyed the proof that the second sync had paid for. That is the race `synced-slot-is-overwritten`.
- **The end of a segment has no slot.** Those records count only if the next segment exists, which is created after their sync.
- **An old newest segment is copied** into a file with slots, up to 32 MiB once. Continuing it would have kept the whole former write path. Offsets count from the first record, so the index is the same for both layouts.
- **The marker stays, empty.** Its name shows that the newest segment, or both its slots, are missing. It is renamed once for each segment.

`LogErasureTest` caught a mistake: the reused buffer kept the bytes of an earlier copy behind a shorter one, so erased rows appeared in a new segment's slot.

## Evidence

`slots.pml` has torn pages, kills and failed syncs, also during a recovery and a rotation: 627,956 states, and 111,740 with the second sync and a damaged page. Each of its six races breaks a property.

Three servers of 8 cores each on a quiet machine with one disk, three alternating runs of 2 s, in µs. The later version also had the [row cache](row-cache.md) and [backpressure](backpressure.md), which these loads do not use.

| `SET` of 256 bytes | Two flushes | One |
|---|---|---|
| Median at 5,000 a second | 1,568, 1,504, 1,632 | 1,136, 1,200, 1,584 |
| p99 | 6,208, 5,632, 4,992 | 4,224, 5,120, 6,528 |
| Median of one blocking client | 1,344, 1,152, 1,264 | 1,000, 1,072, 1,200 |

The third run of the later version was slower in every case, reads included. Pipelined throughput did not change.

## Cost

16 KiB for each segment, one more buffered write of 8 KiB for each commit, and a direct read of the newest segment at a start. In a group of three or more, damage to the last commit before a power failure is repaired as an old disk, and is not reported.
On a file system with blocks above 4 KiB, one unreadable block can hold both slots, and the node then rebuilds from its peers.
