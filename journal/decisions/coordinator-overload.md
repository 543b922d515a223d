# No fallback may feed the overload that triggered it

## Problem

0.6.2 did not start with 300 or 400 server processes on one machine of 32 cores, where 0.5.0 had. All five coordinators stayed busy while up to a
third of the machine was idle, leaders resigned for lack of a quorum, and in 9 of 11 thread dumps a coordinator handled or encoded a `Relay`.

A server that the leader had not acknowledged for 1.5 s flooded each heartbeat and report among five coordinators and three replicas. That is about
nine messages at each coordinator in place of two. The trigger was a late acknowledgement, and the reaction made every acknowledgement later.
The simulator could not see it, because a message cost nothing.

## Seeing it in the simulator

`MessageCost` charges a process for each message that it sends or receives, and `RunQueue` makes later events wait. `CoordinatorOverloadTest` uses 200
servers and 200 us a message, which is a quarter of a coordinator's thread in normal operation. On the code of 0.6.2:

| Case | Result |
|---|---|
| Three of five coordinators crash | A survivor receives 10,749 messages in 5 s, against 3,154 before |
| All coordinators pause for 10 s | No coordinator replies to a stop within 5 s |
| A message costs 1 ms | No coordinator replies within 2 s |
| Each server reaches one coordinator only | The leader takes three coordinators for down |
| A pause of 2 s; servers that start 3 s early | Pass |

The last row was a wrong guess: at this size and cost the old code survives a short gap.

## Options for the relay

| Option | Verdict |
|---|---|
| Relay only while a follower names a leader | Not built. An overloaded leader is still named, and with one-way cuts a server may hear no coordinator at all. |
| Servers back off exponentially | Not built. The load is still the number of servers times a flood, and a cut-off server looks dead between its attempts. |
| Forwarders drop floods above a rate | Not built. A coordinator pays for receiving them, and a partition of many servers would lose most of their reports. |
| The leader polls, and every message is flooded | Not built. A rate that is safe in an overload serves only a few dozen servers. |
| The leader discovers a route for each direction, as in dynamic source routing | Chosen |

The node that bears the load now decides on it. Without a leader nothing is relayed, and a slow leader ticks less often. Only discoveries are flooded,
at a fixed rate, and a relayed message costs the leader as much as a direct one, plus a copy of each heartbeat for the followers that lack it. So the case
with one coordinator for each server now works with 200 servers.

It costs time in three cases. A route whose forwarder dies is replaced after about 3 s, where a flood needed no repair. A new leader finds its routes
at 40 a second. And the leader floods a request for a dead server every 2 s. Directives and reports tolerate loss, duplication and reordering as before, so
the model is unchanged.

Followers no longer send topologies. They did so for a server that did not know the leader, and in an overload four of them sent a whole topology to every lagging
server every 2 s. The leader's discovery reaches such a server, and followers name the senders that are not in the topology.

## The rest of the kind

| Found | Change |
|---|---|
| Heartbeats and reports were handled as they were read, ahead of Raft's timers | `ServerInbox` |
| Each heartbeat scanned the nodes two or three times for the coordinators | A cached list, and a lookup by id |
| During a removal each heartbeat scanned all shards for its latency budget, on followers too | Only the leader, once for each topology |
| Each waiting replica in a heartbeat classified all servers, at the start of a cluster | Only the missing founders |
| With a topology of data directory 5, each heartbeat hashed the placement on both sides | Cached |
| Each closed connection scanned all reports | A counter for each node |
| A topology went to all servers in one turn, and again every 1.5 s | 1 MiB a turn, and a doubling delay |
| All unacknowledged directives were repeated in one tick, to three replicas each | 32 a tick |
| Each repetition of a token request became a log entry | One at a time |
| Every router fetched the whole topology each second while a shard had no leader | An empty reply if it is current |
| A leader whose acknowledgements were late handed over, and so did its successor | Not while it has a backlog |

Read and left as they are:

- Data relays take one path, and probe at most ten times a second for each silent leader, and only when a request is sent or refused.
- A copy's detour sorts all nodes, but only after its link has been silent for seconds.
- A reconnection needs a queued message and has a backoff. The TLS handshakes of hundreds of servers still run on the coordinator's thread, without a limit.
- A round of health probes sends one message to each shard in one turn, and repeats it to all replicas of the silent ones. It runs only for an operator's check, one round at a time.
- Each tick of the leader visits all shards, and each topology is sent whole. [A later entry](large-clusters.md) adds deltas, and batches reports and probes by server.

## On real processes

`scripts/measure-large-start` ran on 32 cores. The first two trials failed, and each showed something that the simulator had not.

1. With fixed slices of 2 ms the start timed out after 220 s. No leader lost its quorum, but four in a row handed over because they "reached 0 servers". The 400 JVMs
   saturate the machine, and a coordinator gets 3 to 6% of a core in the first two minutes. Presumably 2 ms for each pass of its loop was too small a share of that. A slice now
   lasts as long as the pause before it, and a leader with a backlog does not hand over. These two changes were not measured separately.
2. The next trial kept one leader, and chunks moved, but `local up` timed out after 170 s. It asked the 405 nodes in turn whether they were up, with a timeout of 200 ms, and
   each first HTTP reply loads classes in a starved JVM. It now asks 128 at once. The third trial started in 135 s.

The slices' upper limit was first 100 ms. With 1 ms a message in the simulator, a stop then missed its 2 s, because each of its hops waited for a slice and for the input that had
arrived meanwhile. With 25 ms it passes.

[A later entry](cost-of-explicit-history.md#slower-stops-beside-400-server-processes) has the figures of this change: three starts in 95 to 131 s, where 0.6.2 timed out three times
after 190 s. Part of that gain is the change to `local up`, which 0.6.2 was not tried with; its logs show the overflowing queues and lost quorums in any case. The one change of leader
during each start was not traced.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/architecture.md) has the outline.

To a slow leader every server looks cut off, so no reaction to silence may cost more as the silence spreads.

| Work | Bound |
|---|---|
| Heartbeats and reports | They are handled in slices of 2 to 25 ms, between which Raft and commands run. A queued one is replaced by its successor. Reports that a stop can wait for have a queue of their own. |
| Route discoveries | 40 a second, and 2 while heartbeats or reports are queued |
| Topologies | Servers and clients get the deltas from their own version, or the whole topology if they lag by more than 32. Only the leader sends them unasked: 32 messages or 1 MiB in a turn. It repeats one after 1.5 s, and doubles that delay up to 12 s. |
| Health probes | One for each server, 32 in a turn |
| Repeated directives | 640 a second. Shards with copies go first. |
| Repeated token redemptions | One log entry at a time for each |

A coordinator must still read and decode every message: from each server, two heartbeats a second and one batch with the reports of up to 32 idle shards.
[Scaling](../measurements/scaling.md#in-the-simulator) has the cost with 1,000 servers.
