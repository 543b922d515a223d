# Full disks

## Problem

The store had passed its own tests at 80% full. These runs put whole clusters on small file systems: each server on its own tmpfs of 1 to 3 GiB, chunks of about
60 MiB, incompressible values of 4,000 bytes over RESP, and every row read back at the end. The machine was shared and at times overloaded, and each figure is
from one run, so the times only show orders of magnitude. A load of 10 MiB/s rewrites half a percent of such a disk each second, far more than production does.

## What failed

| Run | Result | Cause | Change |
|---|---|---|---|
| 80% full, overwrites at 20 MiB/s | After 20 s two of three disks had no byte left, **for good**, also after a restart. | Level 0 is compacted in one piece, and had grown to 538 MiB. The stall was by file count, and was lifted at the first `ENOSPC`. What each failed attempt freed went to the log and the next flush. | Writes wait while level 0 and the base level exceed a quarter of the free space beyond the reserve. The reserve includes that compaction. |
| The same | The log took 100 to 160 MiB, more than the reserve of 102. | Segments of 32 MiB, three of them kept for reuse. | Segments and queued writes scale with the disk. The log takes 20 to 45 MiB. |
| One follower has half the disk of the others | It filled to the last byte, and stayed hung after 800 MiB of `DEL`. | Only the leader's disk refused growth. | See below. |
| That follower then took a snapshot that could not fit | Writes to the shard timed out. | A receiver slows writes so that its snapshot can end. | It no longer does if the remainder exceeds its free space. |
| Moves away from three full servers | No byte moved in 90 s. | Five exported files of 16 MiB made the leader nearly full. It handed over to a peer just above the limit and dropped them, and so on. | A disk stays nearly full until 1.5 reserves are free, and the files scale with the disk. |
| By reading | On a large disk, copies would have used up the reserve. | Their margin was 1.5 GiB, and the reserve grows with the data. | The margin is 2.5 reserves. With 2, overwrites during a stuck reshard were refused in one of two runs. |

## A full follower

| Option | Verdict |
|---|---|
| Refuse growth if any replica is nearly full | Simple, and keeps three copies. But one stray file on one server would stop the writes of all its shards, whereas killing that server would stop none. |
| Go on sending | What failed above: at zero bytes a node can neither flush nor compact, so it cannot even delete. |
| **Withhold entries while a quorum has space, else refuse growth** | Chosen. The follower is like an absent one, and keeps half of its reserve. |

Entries are withheld only from half of the reserve, so that a follower which is merely nearly full still applies the deletions and drops that free it. Past that, those
entries lie behind growth that does not fit. So the leader tells the follower the shard's size, and the follower takes a snapshot once that is clearly below its own.

A ballast file, released at `ENOSPC`, was considered and left out. It costs hundreds of MiB of writes at each first start, and the log would take its space as fast as the
compaction that needs it.

## After the changes

| Run | Result |
|---|---|
| 1,637 MiB of rows on 2 GiB, overwrites at 10 MiB/s for 70 s | No failed write; 86 to 92% of the disk in use |
| The same at 20 MiB/s for 85 s, before the last changes and with a load average near 90 on 32 cores | 106 of 446,000 writes were refused in the first 10 s, with no disk nearly full |
| A server is down for 20 s at 80% full and 10 MiB/s | The log's budget is too small, so it takes three snapshots: 25 s in all, no failed write |
| The same at 20 MiB/s, before a rebuild could override the pacer | Writes timed out, and the snapshots ended only after the load |
| A server is down for 20 s, with 1,000 MiB of rows on 3 GiB and 20 MiB/s | It replays 400 MiB of log, and is usable about 4 s after its start |
| A reshard fills 1.5 GiB disks, and is aborted | The space is back 2 to 4 s after the command |
| Inserts until all disks are full, at 90 to 92% rows | `DEL` succeeds, and `SET` again after it |
| The balancer's recipient has a nearly full follower | Nothing is copied, and `status` says why |
| Then that disk is freed, with the donor's three disks still full | 470 MiB move in 7 s, and their space is back 1 s later |
| Another program fills a follower's disk for 18 s | No failed write; usable 4 s after the file is removed |
| 1,300 MiB of rows with a follower on 1 GiB, then 800 MiB of `DEL` | No failed write; the follower is rebuilt 9 s after the last `DEL` |
| `scrub start` on 1,644 MiB | 10 to 14 s |

No server exited, and no read returned a wrong row. One cost remains: a follower whose snapshot cannot fit keeps trying, and fetches what fits each time.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/disk-space.md) has the outline.

Plan for rows that fill at most 80% of a server's disk, after compression. The rest holds old versions, the Raft log and a **reserve**: 1 GiB, plus
1% of the table files, plus up to 2 GiB for compaction, and at most 5% of the disk. A reshard needs room for its new copy until it commits.

| Free space | What happens |
|---|---|
| Below 2.5 reserves | Copies to this server wait, and `status` says for which shard. Compaction is no longer paced. |
| Below one reserve, until 1.5 are free | The disk is **nearly full**. Its replicas are not [usable](../../docs/operating/monitoring.md#usable-replicas), and hand over leadership to those with space. All levels are compacted. |
| Below half of a reserve, until it is no longer nearly full | Leaders send it no more entries, as long as their quorum does not need it. |
| None, because another program took it | The node stays up, acknowledges nothing, and goes on when space returns. A node that cannot start on it deletes its `startup-reserve` file, and then waits until a few MiB are free. It counts as down meanwhile. |

A shard refuses `SET` with `OVERLOADED` only if it has no quorum without a nearly full disk. So one full server costs a spare replica, and no write.
Reads, `DEL`, aborts and moves away go on, and the space comes back by itself. A donor needs no space, because it builds its table files in memory.

The coordinator also [moves data away](../../docs/concepts/placement.md#disks) from a disk that fills, if other servers have space.

A server that got no entries catches up when it has space again. If its own rows filled the disk, delete rows or move chunks away: once a shard is smaller than
that server's replica, by a tenth or by 2.5 reserves, the replica is discarded and rebuilt from a snapshot. The same happens when the leader no longer has the
[log](../../docs/internals/consensus.md#log-retention) that it lacks. A snapshot that does not fit waits, and `status` says so. It is fetched again when it would fit, or after 10 minutes and then at doubling intervals.

The [journal](full-disks.md) has measurements on small file systems.
