# Replica repair changes a target; Raft converges to it

Later decisions extend this one: [cluster-wide repair](cluster-wide-repair.md), [node removal](node-removal.md) and [scattered shards](scattered-shards.md).

## Problem

A dead server's replicas must be rebuilt elsewhere, since a second restart would halt their groups. The coordinator's leader may
change every 3 s, far less than any sensible timeout, and a coordinator's own isolation must not look like the death of every server.

## Options (compared by reasoning)

| Timing the silence | Why not |
|---|---|
| On the leader, since its election | Never expires under short terms. |
| In the log, like a move's stall age | Entries for as long as a server is down, for a decision that is safe at any time. |
| Time since the last heartbeat, on every coordinator | After a pause or a partition of that coordinator, all servers are overdue at once. |
| Counted intervals on every coordinator, only while it runs and hears some server | Chosen. A coordinator's restart resets its count, which only delays repair. |

The coordinator logs only each shard's target replicas. The shard's Raft leader adds a learner, promotes it and removes the old
member, and reports the topology version that it has reached. The old replica stays in the topology, and on its disk, until that
version is at least the one that last changed the target. A coordinator failover therefore has nothing to resume.

## Placement

One class places replicas for `init`, `shard add` and repair. It minimises shared zones, then shared hosts, then the replica count.
A healthy shard moves a replica only to gain a zone, or to a server with at least two fewer replicas at no loss of spread, and a
leader only to a replica with at least two fewer leaderships. Each of these lowers a sum, so placement settles.

A server receives at most four new replicas at a time. A shard whose best server is at that limit waits, and does not take the second
best, which could be in the wrong zone.

In the tests (4 servers, 24 shards, fake shards, a leader change every 3 s), the three survivors end with 24 replicas and 8 leaders
each, and with 18 and 6 after the fourth returns.

## What went wrong

The first version crashed every `local up`: `counts::get` on a fastutil map binds to the boxed `get(Object)`, which returns null for
an absent key. It had been pushed before its test.

`shard add` first chose among all servers. With one of them dead, the new group could never form, and `node replace` would have waited
for it for ever. The leader now logs the silent servers with the command. A server that dies for good between that entry and the
group's first election still leaves the shard forming: giving it other founders is unsafe while the first ones may elect a leader.
