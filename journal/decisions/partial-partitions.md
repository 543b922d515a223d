# Relay around cut links, and hand over only as an optimization

## Problem

A coordinator leader that reached its peers but no server kept leading. During a rebalance, a stop got its OK only when the network
healed after 50 s, and frozen chunks were unavailable throughout. Raft was content, because its quorum was intact.

## Options

| Option | Fails when |
|---|---|
| Resign when no server is heard | All servers are down: the coordinators would elect for ever. One audible server hides the cut. |
| Hand over to the coordinator that hears most servers | Links are one-way: hearing says nothing about sending. No coordinator reaches every server: a stop that waits for two shards could need two leaders. |
| Shard leaders hand over to a replica that reaches the coordinator leader | All replicas of a shard reach only another coordinator. It also costs elections on the data path, and fights the preferred leader. |
| Relay along a learned route | One-way links, because the reverse of a working path need not work. |
| Flood among the coordinators and one shard's replicas | No path exists among those nodes. |

The first four were rejected on these counterexamples and not built. All but the first are cases of `PartialPartitionTest`.

## Decision

Flood, and also hand over. Directives and reports already tolerate duplication and reordering, so the relay changes no safety rule and
nothing in the model. It sits in two decorators of `Network`, so the senders do not know of it.

A flooded message among 3 coordinators and 3 replicas is sent up to 21 times. Without a coordinator leader every server floods, at
the worst moment. By arithmetic, 250 moves report 5,000 times a second, so reports that show only progress are not relayed. That
leaves 800 heartbeats and 400 periodic reports a second for 400 servers. The handover ends the flood when one coordinator is the cause.

The handover compares links that work in both directions, which is why followers acknowledge heartbeats too. It needs a lead of a
tenth for four checks in a row, because links expire one by one when servers stop together. With the relay as the fallback, a
coordinator can afford to hand over only once a minute, which bounds flapping whatever the links do.

## Evidence

`PartialPartitionTest` cuts the links just after a commit, never heals them, and requires a stop with cleanup within 10 s and a
finished rebalance. Eleven scripted cases and 300 random sets of one-way cuts passed. A leader that is cut off from all servers costs
exactly one term, and the cuts that no handover can improve cost none. The seed campaign has the same cut as a temporary and as a
permanent fault.

One regression test withheld topologies from a server by dropping coordinator heartbeats. The relay delivered them anyway, so the
filter now drops relayed ones too.

## Revised: only discoveries are flooded

The flood at "the worst moment" did bring a cluster of 400 servers down; see [the coordinators' overload](coordinator-overload.md). The objection to a
learned route above holds only for a route that is reversed. The leader now floods a discovery, the server floods the reply, and each
direction keeps the path that arrived first. The handover is unchanged, except that a leader with a backlog does not hand over.
`PartialPartitionTest` passed without a change.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/architecture.md) has the outline.

Raft tolerates a cut link within a group, but not one between groups: the coordinators may keep their leader although it reaches no server. So messages between groups can travel through other nodes.
Every coordinator acknowledges every server's heartbeats, so both sides know which links work in both directions.

- When the leader has had no such link with a server for 1.5 s, it **discovers a route**. It floods a request among the coordinators and the
  replicas of one of the server's shards, and the server floods the reply. Both then **relay** their control messages along the two paths that arrived
  first. So stops and cutovers need only some path in each direction among those nodes. A route that breaks is replaced after about 3 s.
- The leader starts at most 40 discoveries a second, first for the servers that its directives need. Each new leader finds its own routes, which takes
  it 10 s for 400 servers. Servers start none, so nothing is relayed while there is no leader.
- A leader hands over to a coordinator whose direct links have exceeded its own by more than a tenth for 2 s. Each coordinator does so
  at most once a minute, and not while it is behind with the servers' heartbeats.

A router or Java client relays through a follower that names a leader from which it has had no reply for 1 s. It probes the direct link meanwhile, and returns to it at the first reply.

If two shard leaders cannot reach each other, the donor's hands over to a replica that can. If a shard has only one replica, the rows go through a third node instead: a server, or else a coordinator.
That detour ends when the direct link answers a probe, or a minute after its last reply. A busy copy therefore keeps it after the link has healed.
