# Routers that begin at full load

## The problem

On 400 one-core servers, a load of 60,000 writes a second moved to RESP at once. [In its first 10 s](where-the-time-goes.md), 27,148 operations failed, while each router connected to each server with TLS.
That run recorded no causes, so the two below come from reading and from models.

1. **Admission did not see handshakes.** It allows 1,024 first attempts, and a router had 150 a second. Each needed a new connection, so the handshakes queued for longer than a write's 1.8 s.
   After 200 ms of silence the router also asked the shard's two followers, which added two more.
2. **Handshakes ran without a limit** on the thread that runs Raft. One poll could deliver hundreds, and a failure timeout is 350 ms.

## Backpressure

While more than 8 servers have yet to answer a client's first request, a RESP connection with an unfinished operation parses no further command. Each server counts once, and for at most 1 s.
A server whose first request is unanswered does not count as silent while other servers are answering theirs.

`ColdRouterTest` offers 150 writes a second for a minute to the production routing client. Its handshakes share one processor. The table has the failed writes of 9,000.

| Servers | Time for a handshake | Before | With the limit | And the rule on silence |
|---|---|---|---|---|
| 400 | 5 ms | 0 | 0 | 0 |
| 400 | 20 ms | 314 | 0 | 0 |
| 400 | 50 ms | 1,218 | 57 | 0 |
| 1,000 | 20 ms | 1,189 | 0 | 0 |

A cold server [needs about 5 ms](scaling.md) for a handshake, and those servers had a quarter of a core to spare. The real run lost 68 operations for each router.

**Cost.** A new router's pipelines wait while it connects. If a third of 400 servers are silent, that can last 16 s, once. A client that sends one command at a time is never held back, so thousands of such clients can still cause timeouts.
The Java client has no admission, and a longer timeout.

## Slices

Each step of a peer connection's handshake now runs in a `TurnQueue`, as the requests of clients do. In one process, 1,000 sockets sent their first TLS message to a blocked event loop, which then resumed.
These are three consecutive bursts for each build, at a load average of 110 on 32 cores.

| | Longest gap of a 1 ms timer | Time for all |
|---|---|---|
| Before | 867, 451 and 391 ms | 867, 453 and 391 ms |
| In slices | 202, 26 and 30 ms | 705, 275 and 373 ms |

The first burst includes loading classes. The handshakes of the RESP and HTTP ports are not sliced.

## Options that were not built

| Option | Why not |
|---|---|
| Connect every pair of servers in the background | It would remove the wait too. But each of 1,000 servers would keep 1,000 TLS connections and their keepalives, also in a cluster that only Java clients use. |
| Start a write's timeout when its connection is open | The 1.8 s protect a client that times out at 2 s without closing. |
| A thread for handshakes | It gains nothing on one core, and a channel would have to change its event loop during the handshake. |

## Bounds at 1,000 servers

These were read, not run. All threads of a router share one connection to each server, which that server's router uses too unless both open one at once. So a server has at most 2,000 for data.

A shard keeps the records of 4,096 sessions, and the [floors](session-floors.md) of 16,384 more. 1,000 routers have at most 8,000 sessions, so no floor is dropped. A record is evicted only after 4,096 other sessions have written to its shard,
and a retry that needs it then ends `UNKNOWN`.
