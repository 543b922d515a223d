# The coordinator leader with 10,000 shards

## Problem

On [400 machines](where-the-time-goes.md) the leader's event loop was 57% busy during moves, it lost its term without a fault as a rebalance began, and a reshard spent 70 s after its last scan.
1,000 servers have 2.5 times the shards, and the failure timeout is 350 ms.

## Method

`simulate --scale 1000` takes over 7 minutes, and its clock stands still within a turn. So a throwaway benchmark ran three real coordinators against the tests' fake shards, with two changes. A turn's CPU time
advanced its process's clock, so that slices and pauses took effect. The fake servers sent what real ones do: two heartbeats and one batch of reports a second, and progress reports during moves of 0.75 to 2.25 s.
A thread sampled the stack of each long turn.

It had 1,000 servers, 10,000 shards and 2 million chunks of 5 MiB, all on a quarter of the shards. The JIT options were a node's, without its warm-up. A message cost 20 µs of simulated time, which the CPU figures leave out, as they do TLS and the collector.
**Each column is one run** on a machine with a load average of 100 to 150.

## Long turns

Cells are the busiest coordinator's CPU share and its longest turn in ms. Each column adds to the previous one.

| Phase | Before | Indexes, heaps and steps | Fewer searches | That with 10 million chunks and fewer reports |
|---|---|---|---|---|
| Idle | 18%, 91 | 10%, 17 | 10%, 18 | 8%, 14 |
| The first 2 s of a rebalance, in cold code | 60%, 127 | 43%, 81 | 41%, 60 | 34%, 51 |
| Rebalance | 53%, 69 | 33%, 16 | 27%, 16 | 20%, 13 |
| With a `status` each second, the first in cold code | 68%, 201 | 42%, 93 | 36%, 108 | 28%, 80 |
| One `shard list`, in cold code: longest turn | 192 | 78 | 78 | 66 |
| With a stop every 0.8 s | 51%, 101, and an election | 30%, 16 | 24%, 16 | 18%, 13 |
| With a drain and `status` | 79%, 199 | 33%, 111 | 36%, 42 | 26%, 29 |
| With a dead server and `status` | 68%, 220 | 35%, 44 | 32%, 51 | 26%, 39 |

The last column ran at a load average of 60, which by itself lowers CPU times.

| Where the time went | Change |
|---|---|
| Each second, `UnreachableReplicas` built several streams for every shard: half of the placement's turn | `NodeLiveness` indexes the groups with a member that is being rebuilt or lacks a link. `RecipientHealth` uses that too. |
| Ticks looked for changing shards among all, and summed sizes through 10,000 scattered reports | `Membership` lists the shards in transition once for each topology, and `ShardReports` keeps the sizes in an array. |
| A search built a tree of all donors and a queue of boxed recipients | `ShardQueue` builds a heap in linear time, and only visited donors enter the tree. The order of the moves is unchanged. |
| Every tick searched | A search is followed by 1 ms for each 100 shards, and a cold one runs on for at most 10 ms. The rebalance made 3% fewer moves. |
| A drain ranked all shards for each run, and in a balanced cluster a run is one chunk | `DrainRecipients` ranks them once for 64 choices, and at most twice in a turn. |
| The last step of `status` recounted each group's members several times. `health` and `can-restart` were one step. | `GroupCondition` counts once. The checks and the zones' quorums run in steps of 256 shards. |
| Every coordinator copied the hottest chunks of every shard each second | Only those of shards that can be hot |
| The first leader scanned all shards nine times to choose the witness shards, in a turn of 458 ms | A scan ends at the first shard that shares no server. |
| A repository job's secrets went to all servers in one tick (by reading) | 64 servers in a tick |

A search, a measurement of the disks and the last step of `status` still visit every shard, in 5 to 40 ms. Keeping their results up to date with each report would remove that, at the price of a second copy of each rule.

Creating the cluster's state still takes one cold turn of about 0.3 s, once.

## Hedged queries

On 400 machines, `status` took 10 to 20 s for each of 20 clients while the leader's loop was 66% busy. By reading, a client hedges a slow `status` to every coordinator, each forwards it, and the leader computed all five,
one after another, in the half of its thread that queries get. A profile then had 68% of the loop in `status`. All waiting calls of `status`, and those of `shard list`, now share one computation that begins after their read confirmations. A call so waits for at most two of each.

## A topology change on the servers

`simulate --scale 1000` showed 129 ms of CPU time on each server for one change of the topology, in one turn. 96% of it ranked all servers as commit witnesses for each led shard, with two streams in every comparison.
`WitnessCandidates` now keeps the counts of members by zone and host, and the whole change takes 8 ms. The old and the new code gave equal rankings for 30,000 random shards.

## The reports of a reshard

A shard with a move reported ten times a second. The slots bound the number of such shards during a rebalance, but a reshard's copies keep their moves until the commit. This is a reshard of everything, with scans of 0.3 s and 40 µs for a message:

| | Before, 4,000 shards | After, 4,000 | After, 10,000 |
|---|---|---|---|
| Until the freeze | 2,197 of 3,000 copies had begun after 32 s | 5.6 s | 13.3 s |
| From the freeze to the commit; until the last donor has applied it | | 0.3 s; 0.6 s | 0.9 s; 1.9 s |

`ReportIntervals` now lengthens the interval from 200 shards on: up to 250 ms while a copy sends, and up to 1 s while it waits for the coordinator. Changes of state were and are reported at once.
The lower limit keeps the 500 ms after which a move counts as stalled. The age of a donor's report that still allows the freeze grows with the interval, to 2.3 s.

The cutover stays a barrier over all shards of the reshard, so its duration grows with their number and with the slowest one. On 48 machines it blocked writes for 1 to 1.5 s before these changes.

## Time to safe

A stop needs one commit of the coordinators, then one in five of nine witness shards, and meanwhile the drain. The witness wait is a median, so the tail comes from the drain and from the leader's queue.

| Change | Why | Stops 0 to 15 ms after a step-down, ms |
|---|---|---|
| Before | | 111, 65, 58, 86 |
| Shorter turns | Each of a stop's hops waits for one. | 41, 45, 20, 16 |
| Other lists wait for the stop's reply, up to 100 ms | A stop aborts 250 moves, whose 500 lists and reports its own then queued behind. A new term adds one of each for every shard. Lists that commit a move or end a freeze do not wait. | 37, 19, 16, 8 |
| Above 256 shards, so do searches, the placement and the steps of `status`, `shard list` and the checks | A new leader's first ticks and the forwarded queries otherwise fall between the stop's hops, in cold code. | 29, 18, 13, 12, after 37, 15, 14, 17 with the fewer searches |
| A long queue of lists is sent server by server | Ten lists then share their packets, the server's log sync and the answer's packets. | The benchmark charges each message alike, and cannot show it. |
| A shard reports to a new leader as soon as it proposes that leader's directive | Reports went to the sender of the fence. So after a failover the drain waited for a new commit on both shards of every committed move, although most had applied it. | Not timed: the fake shards commit at once. |

With real shards, in `simulate --scale 60` and three seeds, all these changes together took a stop after `kill -9` from 17, 21 and 21 ms to 10, 11 and 12. A calm one went from 24, 23 and 17 to 18, 21 and 19.

None changes the protocol: lists could always be delayed, and a report of an earlier term already reached every coordinator once a second.

| Option | Why not |
|---|---|
| A directive overtakes users' writes in the shard | It is already proposed on arrival and shares their sync. The log's order is the fence's proof. |
| Send the witnesses' directives before the stop has committed | A shard would log a decision that a failover can lose, and then refuse every later leader. |
| Do not wait for a slow shard of a committed move | That is the promise. |

So the slowest server of a draining move still bounds a stop, and `archive` on one machine, whose lists fit into one turn, is unaffected ([drain-trace.md](drain-trace.md)).

## The tail of a rebalance

The balancer no longer chooses a recipient for 15 s after it has let a freeze time out, and drains choose it last. The log names the missing receipt. That spares users repeated freezes of 5 s, but does not shorten the tail.

The order of the moves was left alone. The lightest recipient goes first, so a slow server's shards have priority as soon as they lag, and [in a model](rebalance-tail.md#what-scheduling-cannot-do) every order ends within 2% of the slowest server's own time.
Only giving that server less data would help, which needs a measure of its speed that lasts, and was not built.

## On 400 machines

5e244e7d has all these changes except the witnesses' ranking and the shared queries. Its run had other machines and rows than the earlier one, so the differences are not due to the code alone.

| | Before | After | Target |
|---|---|---|---|
| p99 time to safe, ms: calm, step-down, `kill -9`, silent leader | 163, 315, 320, 577 | 91, 152, 165, 439 | 50, 50, 100, 450 |
| Elections of the coordinators without a fault | 1 | 0 | 0 |
| A reshard under step-downs, s | 162 | 19 | |
