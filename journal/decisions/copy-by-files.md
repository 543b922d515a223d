# Large copies travel as files beside the log

Its rules for a replica that lacks a file were later replaced by [staged copies](staged-copies.md).

## Problem

With 32 MiB chunks, a copy through the recipient's log wrote 3.3 to 6 device bytes for each moved byte on each replica, and cost about 40 CPU-seconds
a GiB. User writes queued behind its entries. [Two earlier attempts](table-ingestion.md) at files were dropped: they were 12 times slower for small
chunks, and a replica that lacked a file could not go on.

## Options (compared by reasoning)

| Question | Option | Verdict |
|---|---|---|
| Where do the bytes go? | In Raft entries that are stored as separate files (CockroachDB's sideloading) | No new protocol, but every user write of the recipient waits behind a 16 MiB entry, and the leader sends it twice. |
| | Beside the log, named by an entry | Chosen, from 1 MiB. Smaller copies stay in the log. |
| Who builds the file? | Each replica, from a stream of rows | No write on the donor, but three times the CPU, and a replica could relay or serve only by turning its file back into rows. |
| | The donor, once | Chosen. It needs equal keys on all replicas, so snapshots lost their key generations. |
| When is it ingested? | On arrival | Two donor leaders can build different files for one range, so replicas would differ. |
| | When its entry is applied | Chosen. The call only queues it behind the earlier writes. |
| What if a replica lacks it? | Record a hole, apply on, and fill it before the commit | A file ingested late would overwrite newer changes. |
| | Fetch the present rows of that range | Replaying a conditional write over later rows gives another result. |
| | Pause; fetch, skip or rebuild | Chosen. Without "skip", an abort could either free its space or spare a rebooting replica a snapshot, but not both. |

## What the model found

The first rule was to rebuild as soon as any peer had applied the entry and lacked the file. With file 1 on A and B, and file 2 on A and C, A can
delete both by its disk budget; B and C then both discard their state, and the loss of A's disk loses the shard. A voter now waits for an answer
from every member. A learner does not, or a dead voter could never be replaced, and neither does a voter that learns that a quorum has flushed the entry.

The simulator then found, in 2 of 5,000 seeds, that a replica waited for ever for a holder that had since left the group. Only members' answers count now. Three more stalls
came at rates of about 1 in 10,000 seeds: a holder whose disk hung; a replica that had once lacked space for the file; and a member that died after it had flushed the
entry, so that no quorum could say so. The leader's quorum index now says it, and no budget deletes a file before that index has passed it.

## Two damaged disks within one fetch

In 1 of 40,000 seeds a shard stopped for good. A file was on two of three replicas. One's copy was damaged while it restarted, and 231 ms later the other's disk was
emptied. The simulator had let the second fault strike because the first replica had its log back, although it had not yet applied the entry, and so had not
noticed the damage. The promise covers one wrong disk at a time, so the simulator now waits until the replica has applied what it recovered. An independent review pointed out that `status` and
`node can-restart` called the replica usable in that window, so they now wait too. Nothing repairs a shard whose log names a file that no replica has.

## Still open

Two of 100,000 seeds stall beside a permanently faulty server. In one, the leader lacks the file although no quorum is known to have flushed its entry, and the
third member is paused; rebuilding after a timeout would end it, but the model's counterexample may then apply again. In the other, the recipient's leader goes on
believing a `NO_SPACE` reply of a member that is alive and unreachable; that reply should expire.

## On twelve machines

| Build | MiB/s into a recipient without users | Under load | Donors' and recipients' device bytes for each moved byte, without users |
|---|---|---|---|
| First version | 51 | About 13 | 2.8 |
| Deferred [reclamation](space-reclamation.md) and a chain that varies with the file, measured together | 80 | 7 | 1.9 |
| The [pacer's](latency-driven-pacer.md) window no longer collapses | 76 | 53 to 69 | 1.8 |

These are single runs. The last two were on a cluster with rows that the driver did not count, left by a killed run, so their rates are up to 15% too low.
That was first mistaken for discarded files. Without users the recipients peak at the link's 150 MiB/s; the mean is lost in the tail, where one pair of shards
is left with its fixed share of the moves and carries 37 to 50 MiB/s. More files in flight for one pair, and sharing the last moves, are not tried.

## Changed keys

The donor kept one record for each write, so 1.2 GiB of overwrites under a hold made a 20 MiB copy send 1.2 GiB.

| Option | Verdict |
|---|---|
| A map in memory, with a limit, and a restart of the copy beyond it | A hold of half an hour would discard a large reshard. |
| The list of writes, with a bounded cache that deletes a key's earlier record | Unbounded again once the keys outnumber the cache. |
| The list of writes, and a second table of each key's last index | The list still grows with every write, and catching up does a lookup for each. |
| One record for each key, holding its last index; catching up is a pass over them | Chosen. A pass costs as much as there are changed keys, so the leader also caches the last 8,192 in order, and the freeze needs no pass. |

A pass ends at the change count at which it began, and that count is in the cursor. A deposed leader that has applied fewer changes
sends nothing, so no value in the recipient is replaced by an older one.

## Writes that outrun a copy

Before, such a copy never ended, or froze with a backlog of seconds. Ending it needs either a higher rate than the operator allowed, or
fewer writes. Limits are to mean what they say, so writes yield: after the scan they earn credit from the bytes that the recipient accepts.
A reshard would slow a hot chunk for as long as its slowest copy scans, so its copies send no changes until all scans have ended.

While writes wait for a copy, its batches bypass the pacer. Otherwise the pacer would read those waits as harm done by the copy, and slow it further.
