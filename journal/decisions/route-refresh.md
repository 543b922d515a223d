# Routers on a large map

## Problem

The run with 400 servers and 1.8 million chunks, and a dense cluster of that map, showed four faults of routers:

- A route whose former owner had no quorum stayed stale for minutes ([limits-3](../bugs/limits-3.md)).
- Restarted routers had a p99 of 10 s and 710 failures in 47 s.
- A few RESP operations failed at a reshard's commit, at failovers and at a backup's cut.
- `SCAN` took 80 ms for each run of chunks.

## Deltas of the whole map

A router needs the map's runs once, which were 28,662, and then only the changes. It used to fetch pages of 4,096 chunks.

| Counted at that size | Before | After |
|---|---|---|
| Requests for a new router's map | 440 | 4, of 8,192 runs each |
| Requests until every route is current again | 440, in 220 s | 1 for each 8,192 runs that lie in changed blocks, beginning at most 200 ms after the last refresh |
| The leader's share of them | A fifth | Only a router's first, and retries |
| Memory of each router thread | 3.6 MB | 4 bytes for each run |

Each coordinator keeps, in memory only, the map version at which each block of 64 chunks last changed. A reply has the runs of the blocks that are newer than the router's copy, and one run for each gap.
A coordinator that has restarted counts every block as changed at that moment. Hints are stored apart from the fetched map, because no delta would undo a wrong one. The threads of a router share replies.

| Option | Why not |
|---|---|
| Fetch every page that names an unavailable shard | After a rebalance that is most pages, and an outage makes every router do it at once. |
| Pages of 65,536 chunks without deltas | It needs no new field, and is what cluster version 8 does. But a refresh costs the whole map, which is 5 MB if each chunk is a run. |
| Read the changes from the ownership history | It reads the store, and its size grows with the moves, not with their result. |
| Push changes to the routers | The coordinators would have to know every client. |

**What it gives up.** If volumes are put back without a restore, and the map's versions catch up before a Java client notices, a delta misses the differences. A route to an absent shard, or to one that knows nothing of the chunk, therefore fetches the whole map.
A wrong route to a shard without a quorum then stays until that shard answers.

## Restarted routers

Wrong guess: that their routes were the cause, because 162 errors said "its owner was not found". That text names an operation's last refusal, also if its next attempt is what timed out.
With 9 servers, the slowest operation of a restarted router took 1.25 and 1.28 s before the deltas, and 1.29 to 1.53 s with them.

A test with 24 servers in three zones reproduced the failures with the deltas in place. It had TLS, 240 shards, 1.8 million chunks after 20 s of a rebalance, and 3,000 RESP operations a second on one connection to each server.
A zone was killed for 12 s, and its connections reopened as soon as its ports did. All 27 processes shared 8 cores, which they saturated, and a disk with other work.
A request to a restarted server's logic thread took up to 0.7 s in its first 3 s, and an operation needs several turns of that thread.

| Each figure is one return of a zone | Failures through the restarted routers | Their p99, s |
|---|---|---|
| Before this work | 105 and 162 | 2.7 and 3.2 |
| With deltas | 130 and 121 | 2.9 and 3.3 |
| The same, if clients connect 3 s or 7 s later | 0 and 0 | 1.0 and 1.0 |
| With the delay below | 0, 0, 0 and 0 | 1.9 to 2.3 |

The other routers had a p99 of 0.5 to 1.7 s meanwhile, and no or one failure, except 32 in the slowest run with the delay.

So `CatchUpDelay` keeps the RESP port closed until the logic thread's timers have been less than 100 ms late for a second, for at most 15 s. The HTTP port follows it, because scripts take that for the sign that all ports are open.
Holding the commands instead would only move the timeout into the client. The delay also keeps the first connections off the logic thread, where one that is accepted during a stall stays for good.

**Cost.** A server with at least 16 replicas opens these ports 1 to 15 s later after a restart. A client that knows no other router waits that much longer.

**What remains.**

- It is not known whether this explains all 47 s at full size. There a router also opens 400 TLS connections, [eight at a time](cold-routers.md), so first contacts of a second each would hold its pipelines back for 50 s.
- A whole cluster that starts under load on saturated cores still fails operations: 2 to 11% of them in the first 50 s of that test, which include the rebalance.

## Commits, failovers and cuts

With 9 servers, 180 shards, 1.8 million chunks and 6,000 RESP operations a second, no operation failed before or after these changes: not in a rebalance with a step-down every 3 s, a reshard of 25% or a backup.
The slowest took 1.0 s. At full size a write waited for up to 2.2 s at a reshard's commit, and a backup may pause writes for 1.5 s. No route can shorten those waits, and the router's [1.8 s](abandoned-writes.md) stay.

## `SCAN`

A shard's page ends with its run of chunks, so a scan took one quorum read for each run, one after the other. `ParallelScans` asks the owners of up to 64 runs at once: as many as should fill the page, at the density of the previous one.
It joins a reply only if the one before it ends exactly where it begins, so stale routes cost time and never a key. No message changed.

In `ParallelScansTest`, 4,096 runs with 10,000 keys take fewer than 74 round trips instead of one each, and less than a tenth more queries. On the 9 servers, after the rebalance and the reshard and under that load, `COUNT 1000` returned all 100,000 keys once in:

| Before, s | After, s |
|---|---|
| 15.4 and 15.5 | 6.9 and 6.3 |
| 29.4 and 15.5 | 5.3 and 5.5 |

A call returns at most 1,000 keys and waits for the slowest of its shards, which bounds the gain where runs hold many keys.
