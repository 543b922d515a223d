# Plan the final placement, off the logic thread

## Problem

In 0.4.0 a plan ran in steps on the logic thread, so it had to be small: at most 64 changes, judged by the present room. The shards' shares followed each passing placement. Mixed random clusters
moved 1.38 times the least bytes (100 seeds). Of the excess, 0.23 was chunks that moved twice, and 0.15 replicas that were copied and then shrank. Only 2% of the replica moves were needless. No test checked the 5%.

## Design

A plan is a pure function of a snapshot, and runs on a background thread. It can therefore afford to reach the final placement, and the balancer gets that placement's shares at once. Each plan starts from the
previous one's unfinished drafts, because a greedy search from a half-changed placement ends elsewhere. The drafts are not logged; a new leader may waste some moves.

| Change, each on top of the last (mixed clusters, 100 to 150 seeds) | Unequal disks | Then a lost and a new server |
|---|---|---|
| 0.4.0 | 1.38 | 1.38 |
| Final shares; a shard shrinks before it is copied, and grows afterwards | 1.11 | 1.30 |
| Optional moves wait for a silent server's verdict; exchanges of replicas | 1.19 | 1.21 |
| An exchange must remove half of its server's deviation | 1.18 | 1.19 |
| 40 iterations of the fit instead of 200. Rejected: it only shifts the waste. | 1.19 | 1.15 |
| Without that, moves that spread a shard also wait for it to shrink. Rejected: a majority would stay in one zone for hours. | 1.15 | 1.17 |

The target of 1.1 is still missed in these clusters, whose disks differ 13-fold and whose zones often cannot be even. What remains is repairs and spreading that copy at once, planned moves that are found one after another, and
drafts whose room never appears. The last are dropped after 10 quiet seconds.

## Exchanges

Servers that host the same shards hold the same bytes, whatever the shares. A single move would be reversed by the rule for replica counts, so two servers exchange a replica. Seven of the first 25 growing clusters missed 5%.
The wrong guess was the balancer's tolerance: tightening it for uneven servers changed little. The one traced had a disk that had grown by 9.7%, which is not recorded, and all passed once the test's disks grew by at least 15%.
Seed 566 of 1,000 then stayed 23% uneven under a cost that summed the deviations. It passes with their Euclidean norm.

An exchange needs room for a whole replica on both servers. On real disks at 74% with one shard for each server, fullness therefore ended between 68 and 79%, against 66 and 81% in 0.4.0.

## Faults found

| Fault | Cause |
|---|---|
| Seed 1485 overfilled a disk. It was replayed at 3576da88. | Between a reshard's proposal and its application nothing counted its bytes, and the balancer gave the same room away. Two reshards could do the same. Proposed reshards and replicas now reserve their room. |
| Seed 42 proposed refused moves on every tick, and its repair never ended | A shard with a planned replica on a full server was chosen as the recipient of its own chunks. |
| Seed 58 overfilled a disk | The test was wrong: the fake counted new rows on a dead server. |
| Seed 25 never began its repair, with the new design | The check that a plan still fits counted planned replicas that the same plan moved elsewhere. |
| A simulation with 45 terms in two minutes never moved a replica, with the new design | Each leader waited 5 s for a shard to shrink. It now waits 1 s without any move. |

## Time on the logic thread

CPU time in ms of the longest task of a tick, as p99 and maximum. There were 999 fake servers and three coordinators in one JVM, on a busy machine; single runs.

| | 0.4.0 | Background plans | Also two turns a tick, searches of 1 ms, and rarer idle scans |
|---|---|---|---|
| One dead server | 60, 137 | 34, 71 | 19, 34 |
| A lost zone | 25, 26 | 15, 32 | 14, 15 |
| Disks of three sizes | 20, 54 | 23, 40 | 10, 12 |

A plan itself took up to 0.9 s, and a stop is answered meanwhile. What remains are passes over all servers or shards: the snapshot, the disks' sizes, and setting up a round of the balancer. Before the JIT
compiler has run, one took 56 ms. Removing them needs totals that each heartbeat updates.

## Rebuilds that writes outrun

Never slowing writes beside healthy voters let a rebuild start over for ever: every 0.9 s in the test. Always slowing them had cut writes to 11%. So two attempts slow nothing, and the third does.

## Left as it is

- **A retired shard keeps its empty replicas.** A router starts from the map of version 0 and follows hints, so without them it would need a coordinator for every chunk that the shard ever owned.
- **A drain follows its rule.** The operator may have pinned the range to isolate it. `status` now names a rule that overloads its shards.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/placement.md) has the outline.

The coordinator spreads a shard's replicas over zones first and hosts second, and then evens out replicas and leaders. A server receives at most four replicas
at a time. `status` and `health` name a zone or host that holds a shard's majority, unless the cluster has only one.

| A replica moves | When | Under a hold |
|---|---|---|
| For repair | For `repair_timeout_ms` its server has been silent, has heard no coordinator, has had a link with none of its peers while two of those work, or has had a hung or completely full disk. Or its store is damaged. Or the shard's leader has had no link with this one replica for that time, and at least 10 s; 8 shards at a time are repaired for that reason. The same goes for one end of a cut link between two followers, and for the leader itself if it cannot reach the successor either. | Goes on |
| For a removal | Its server is [being removed](../../docs/concepts/placement.md#remove-a-server) | Pauses, unless that server is dead |
| For spread or evenness | A zone, host or server was added or has returned | Pauses |

A replica that replaces a working one is first [compared with it](../../docs/operating/scrub.md#new-replicas), for which two or three replicas read the shard once.

A paused replica is not made a voter, unless another member of its shard is lost and its repair needs that. A paused rebuild keeps what it has received, apart from the files in transfer, until its source has taken too many writes to keep the snapshot. A rebuild that is slower than its shard's writes slows them
while a voter is missing. Beside healthy voters it does so only from its third attempt, which then ends.

The coordinator plans the final placement first, on a background thread, and chunks move only toward that. A shard that will grow is copied before it grows, and one that will shrink
afterwards, unless the move repairs or spreads it. Optional moves, and the balancer with them, wait until a new server has run for 3 s and a silent one has returned or been given up, for at most 90 s.

`shard add` uses only live servers outside maintenance, and avoids those above 85% if it can. A new shard forms once all of its servers have started its
group, and until then its replicas cannot be moved. A retired shard keeps its empty replicas, which redirect stale routes, also while no coordinator runs. They count against no server, and
`health` reports such a shard only if it has no quorum.
