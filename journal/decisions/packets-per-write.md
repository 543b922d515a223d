# Packets for each write

## Problem

On [400 one-core servers](where-the-time-goes.md), 150 writes a second for each server took 60% of its core, two thirds of that in the kernel and the virtual network. A server sent 590 packets a second when idle, and
1,990 under that load: nine for each write, where two appends, two acknowledgements and a reply make five. On one server's sockets, 40% of the segments were bare TCP acknowledgements, and about a quarter went to or came from commit witnesses.

**Question for 12 machines:** how many packets does each change below save? On one machine the last voter is almost never late, so only separate machines show it.

## Changes

| Change | Idea |
|---|---|
| The commit index joins a heartbeat | A follower that has acknowledged every entry gets the commit index in the batch of the next heartbeat, on the control lane. Before, a shard with no write for 50 ms sent a packet of its own, which drew a TCP acknowledgement. |
| An adaptive hedge | The leader waits for the last voter for as long as a witness takes to reply, from 2 to 20 ms. Before, it waited 2 ms, which is less than the jitter of a busy machine. The heartbeats' round trip was no use for this, because it is a minimum. |

Each row is one run of 15 s on the same 12 one-core servers, with 1,800 writes a second, in the order 1, 2, 4, 3.

| Build | Packets a second for each server | Write p50 / p99, ms |
|---|---|---|
| 1. Neither change | 1,979 | 11.1 / 68 |
| 2. The commit index | 1,936 | 9.2 / 53 |
| 3. The hedge | 1,831 | 9.6 / 61 |
| 4. Both | 1,917 | 11.7 / 61 |

The guess was a quarter for each. The gains are 2 to 7%, which one run cannot tell from noise. That test was also unkind to both changes: its rows were on a quarter of the shards, so each of those had
a write every 17 ms and seldom an idle tick, and among 12 servers every witness is also a replica's peer, with which it shares batches.

## Not tried

- An idle server's packets are heartbeats, ten a second to each of its 19 peers. The two directions use separate connections, so each heartbeat draws a bare acknowledgement. One connection for both would halve them. That was [done later](write-path-0.8.md#one-connection-for-both-directions), and saved less.
- When half of a server's links are slow, its heartbeats become probes, which triples them on a machine that is already busy.

## On 400 servers

With both changes, a server sent 1,939 packets a second when the rows were on a quarter of the shards, and 2,210 when they were on all. Without them it had sent 1,988 and about 2,160, on slower machines, which batch more.
So neither change has shown a gain outside its unit test.
In that test, with delays of 1 to 8 ms, 200 commits send a witness 133 requests with the fixed delay, and fewer than 60 with the adaptive one. The hedge stays.

**The commit index no longer joins a heartbeat.** That change (in 6467c46d) did more than remove messages: followers learned of a commit later. With it, `VolumeMarkerTest` found that a power cut directly after
`restore --volumes`, which one coordinator had missed, left the cluster without an answer. The path from the later commit index to that wait was not traced, and a cut one second later is a known limit. A change without a measured gain was not worth it.
