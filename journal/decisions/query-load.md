# Queries yield to stops

## Problem

The leader built each reply within one turn, and a page of 10,000 audit records is 10,000 reads of the store. Three things multiplied
that. All reads that one quorum round confirmed ran in the same turn. A node hedged a slow query after 50 ms, which added another. And
the replies shared a connection with Raft's heartbeats. Every reply also stayed in memory until its client had read it.

## Options

| Option | Verdict |
|---|---|
| Smaller pages | Breaks scripts that ask for 10,000, and many small pages in one turn are as long as a large one. |
| Answer on another thread, from a snapshot | Most of the state is in memory and has no snapshot, and the simulator could not schedule it. |
| Refuse what exceeds a short queue | Looping readers retry at once, and parsing their requests takes the thread instead. |
| Short steps on half of the thread, behind a queue at each HTTP port | Built. The others were rejected by reasoning. |

## Decision

- The coordinator runs steps for 2 ms, and then pauses for as long as they took. Small and large queries take turns. A page is built 64
  records at a time and ends at 2 MiB, because a forwarded reply is still encoded and decoded in one piece. It travels on the bulk lane.
- Large queries are hedged after 1.5 s, and no longer feed the latency estimate from which a stop's hedge delay derives.
- A node runs 2 large queries at once. A waiting one is refused after half of its timeout. If it could wait for all of it, each would
  reach the head of an overloaded queue with no time left, and none would finish.
- Large queries also wait while responses hold 32 MiB, and a connection that has stalled for 1 s is then closed. At 160 MiB the oldest
  are closed at once. These bytes also count toward the process's memory budget. Relying on that budget alone was rejected: it evicts only
  when it is used up, so stalled HTTP readers would have kept it full for the data clients. At the connection limit a new connection replaces the oldest, or readers could lock a stop out.

A plan, a status and a page of the map are still one step each. Their cost grows with the cluster, but not with the number of readers.

## Measurement

3 coordinators and 3 servers as processes, 10,000 commands in the audit, readers spread over the coordinators, and a stop, a start and a
status every 100 ms for 10 or 12 s. Each row is one run on a machine with a load average of 25 to 75, so only the orders of magnitude
count. The changes were not measured one by one.

| Readers | Version | Stop, median / maximum | New terms | Pages served |
|---|---|---|---|---|
| 8 looping on `/v1/audit?limit=10000` | 0.2.0 | 465 / 2,227 ms | 3 | 162 |
| | this | 7 / 47 ms | 0 | 80 |
| 256 looping | 0.2.0 | one stop, 27,785 ms | no status within 90 s | |
| | this | 6 / 28 ms | 0 | 76, and 1,186 refusals |
| 600 that pipeline 100 requests and never read | this | 6 / 26 ms | 0 | |
| 1,200 that stall inside a body of 256 KiB | this | 5 / 103 ms | 0 | |

With 1.8 million chunks on 9 shards, and also without a new term:

| Readers | Stop, median / maximum |
|---|---|
| 64 looping on a shard's 200,000 chunks; 200 that never read them | 6 / 35 ms; 5 / 16 ms |
| 256 looping on `/v1/map?limit=10000`; 1,200 that never read it | 5 / 26 ms; 11 / 84 ms |
| 256 looping on `/v1/status`, `/v1/routes`, `/v1/health` or `/metrics` | at most 8 / 132 ms |

With a heap of 320 MiB, 900 and 1,200 readers that never read, and 3,000 stalled bodies, ended no node in 20 s each; stops took at most 64 ms.

The price is in the last column of the first table: readers get half as many pages, because they get half of the thread. A later run, on the
leveled state store and a map of 1.8 million chunks, served only 24 audit pages in 9 s, with the same stop latency. Its cause was not isolated.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/reference/http-api.md) has the outline.

Queries are linearizable unless noted. They take `timeout_ms`, by default 5000. A page has at most `limit` elements (by
default 1,000, at most 10,000) and ends early after about 2 MiB, so follow `next` until it is null.
The status and `remaining_holds` list every hold, but only the first 64 KiB of their reasons and callers. The audit log has the rest.

Queries yield to commands and heartbeats. The leader builds replies in short steps, on at most half of its thread. A node runs 2 large
queries at once (a page with a `limit` above 100 or none, a plan, a shard's chunks) and 64 others. The rest wait in order, and get 503
after half of their timeout.
