# Placement by disks

The recording of disk sizes and the planning have since changed: see [lasting gain](lasting-gain.md) and [cluster-wide repair](cluster-wide-repair.md).

**Problem.** The balancer evened out shards and knew no machine. It filled a nearly full disk until its server exited, left 8 of 12 shards with two
replicas on one host, left half of a pinned range outside its rule, and made 1,129 moves during an import of evenly hashed keys. It called all of that balanced.

## Equal fullness

| Option | Verdict |
|---|---|
| Move replicas by bytes, from the fullest server to the emptiest | Too coarse with three replicas a server, and it would fight the chunk balancer, which changes those bytes. Not built. |
| Move chunks by the fullness of their servers | Each move changes six servers, and reports lag. No simple sum falls with each move, so nothing rules out oscillation. Not built. |
| Replica counts in proportion to the disks, then a weight for each shard from the topology alone | Chosen. Neither step depends on where the chunks are, so each keeps its own falling sum. |

The weights come from iterative proportional fitting, with a dead band of 2% so that equal shards stay equal where they can. They apply to bytes
and not to the fixed cost of a chunk, so a cluster of empty chunks moves nothing for them. Disk sizes are in the topology, and are recorded anew only at a drift of 10%,
so a new leader computes the same weights, and a cluster of equal disks records none.

With 1,000 servers, 1,000 shards and disks of sizes 1, 2 and 3 (the planning code alone, one seed), 93% of the servers ended within 5% of the mean
fullness and all within 14%. With one shard for each server there are too few weights to do better. Before the replicas had moved, some weights fell to 0,
hence the floor of a fifth. On a machine with a load average of 80, once compiled, the weights took 8 ms, a plan of 64 replica moves 11 to 25 ms, and a plan in which no server
has room 45 ms; the first run took 70 to 110 ms each. A stop can wait that long. Planning in steps would remove it.

## Limits of fullness

Weights are a preference; 85%, 90% and 95% are guards on the reported disk. The gap between taking (85%) and shedding (90%) keeps the two from alternating.

Bytes on their way are the shards' reported bytes and incoming copies, less the rows in the server's own heartbeat. That one difference covers new replicas, lagging
ones and the heartbeat's age. The first version ignored its negative side: moves that ended between two heartbeats left no trace, and a server that had to shed 100 MiB shed 1,140. With real shards a server at 97% still
shed 44% of its rows, because its store frees space seconds after a move. The excess is now measured once, and again 10 s after the last of its moves.

A job's refusal depends on reports, which only the leader has. The leader puts its verdict in the log entry, so that replicas agree and a retry gets the same outcome.

## Noise

| Rule | Moves in an import into 9 shards of 128 chunks, with sizes off by 6% and reports up to a second apart |
|---|---|
| Begin at 5%, and ignore differences below the mean shard's growth in 4 s | 307 |
| The same, or the growth of any one shard that moved no chunk, if that is larger | 0 |

The wrong guess was that shards grow alike. At the start one shard reports before the others, and the mean grows by a ninth of that.

## Random clusters

`RandomClustersTest` draws disks, hosts, zones, chunk sizes, a rule, a lost server and a new one, against real coordinators and fake shards. Each cluster must stop changing,
never fill a disk, and be balanced and spread over its zones or name what blocks it. It does not check the 5%.

Seed 426 overfilled a server that was down: its disk counted as unknown, and so as unlimited. A silent server now counts as it last reported, and seeds 1 to 2,000 then passed. After the last change to shedding, seeds 1 to 1,000 were run again.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/placement.md) has the outline.

A server's **usable space** is its stored rows plus the free space, less the [reserve](../../docs/operating/disk-space.md). `node list` shows how
much of it is full. Every decision also counts the data that is on its way to the server. Rows count after compression, at the ratio that their
shard's live replicas report.

| Full | Effect |
|---|---|
| Up to 85% | It takes chunks from the balancer, replicas for evenness, and new shards |
| Up to 90% | It takes the chunks that make room for a replica elsewhere; up to 94% if a repair or a removal has no other way |
| Above 90% | It sheds chunks to shards on other servers that their rules allow, also outside the daily windows, but not under a hold |
| Up to 95% | It takes a job's rows, and the replicas of a lost or leaving server |

A job that would exceed 95% is rejected at its start, and by `--dry-run`, with the numbers. A reshard needs room for all
of its copies, because donors delete only after the commit. A drain needs room for the chunks of each rule on the shards of that rule. The check takes each of a donor's chunks to be of its mean size. A job that
later runs out of room waits, and says so.

Servers with disks of different sizes end equally full, within about 5% if the replicas and chunks allow it:

1. Each server gets replicas in proportion to its disk.
2. Where whole replicas are too coarse, the shards get different shares. None is less than about a fifth of the mean.
3. Where no shares fit, as when unequal servers host the same shards, two servers exchange a replica. Both need room for it, so a cluster above about 65% with one shard for each server can stay less even.

Zones, hosts and placement rules come first: a zone's only server holds every shard, however small its disk.

A disk counts with its capacity while 80% of that is usable, and otherwise in proportion to what is usable. Its size is recorded anew when its capacity
changes by 10%, when 10% more becomes usable, or when 20% less has been usable for 10 minutes in which nothing moved. Servers on one host with disks of equal
capacity count with their mean, since they may share it. A reshard or drain must also fit on each file system that several servers share, which is
recognized by its host, device number and capacity.
