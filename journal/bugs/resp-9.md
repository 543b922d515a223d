# resp-9: a client that reconnects inside a transaction makes its watched write a plain one

**Found by** two models, one testing the clients and one the design's assumptions, which called it assume-6. Lettuce ran the manual's `WATCH` loop while a server restarted. One SIGTERM undid 172 acknowledged increments.

**Cause.** [The design](../decisions/watch.md) assumed that a replay includes `MULTI`. Lettuce resends only unanswered commands, so the new connection got `SET` and `EXEC`, and the `SET` ran at once.
A reconnection between two `WATCH`es lost the first. A graceful shutdown caused both, because it closed connections at any command.

**Fix.**

- A shutdown serves a connection that has a watch or a `MULTI` until that ends, for up to [3.2 s](datapath-1.md), and closes it directly afterwards.
- The first plain write on a connection that has named itself Lettuce waits 50 ms (`ReplayCheck`). If an `EXEC` or `DISCARD` then lies ahead without a `MULTI`, the router queues the commands up to it, and the `EXEC` aborts for lack of a watch. That covers the manual's loop after a crash too.
- Every other connection's first write gets the same check without the wait, on the input that has arrived. That covers a rest that is sent as one pipeline, also by a Lettuce that does not name itself.
- If the first transaction command of a connection is an `EXEC` or `DISCARD` and writes have run before it, it gets `UNKNOWN`. It used to get `ERR`, which the manual defines as not applied.
- The manual names the setting with which each client does not reconnect inside a transaction.

## What no router can prevent

Let a connection end inside a transaction, through a crash, a cut link, or a client that stays silent for longer than a shutdown may take. Compare what a router then receives on the new connection.

| | The interrupted client | Another client, which has just connected |
|---|---|---|
| 1 | `SET k v`, and `EXEC` after a pause longer than a write's timeout | `SET k v` |
| 2 | `WATCH b`, `MULTI`, `SET a v`, `EXEC`, having watched `a` on the old connection | The same commands |

The handshakes are equal, since RESP has no session that outlives a connection, and both clients can be on one host. The other client's write must run within its timeout. Until then the router has received the same bytes from both, so it runs the interrupted client's write too.
In the first case it can still tell the client afterwards, which the `UNKNOWN` does. It cannot undo the write, which others may have read. In the second case even the later bytes are equal.

These two cases are all that remain. The rest begins either behind `MULTI` or before it. Behind it, the router refuses the rest if its end arrives in time, and else has the first case.
Before it, the rest has no `WATCH`, so that `EXEC` aborts, or only the later ones, which is the second case. Only the client knows that it has reconnected. So the bug stays a known issue for clients without the manual's setting.

| Option | Why not |
|---|---|
| Delay the first write of every client | A client that connects for each request would pay 50 ms each time, and none of the other libraries sends such a rest by default. |
| Remember the addresses of interrupted connections | A crash forgets them, the client may reach another router, and other clients share its address. |
| A user option that refuses unwatched writes | It covers only the first case, and is off by default. |
| Refuse a transaction that writes an unwatched key | That breaks valid programs, and misses a first key that was only read. |

**Cost.** 50 ms once for each Lettuce connection whose first write is a plain one. One scan of up to 128 KiB of input for each connection. A stray `EXEC` or `DISCARD` after plain writes gets another error than from Redis, once for each connection, so `ValkeyDifferentialTest` now begins with one. An idle connection with a watch delays a shutdown by 3.2 s.

**Tests.** `InterruptedTransactionTest`, in which `restWhoseExecComesLateHasNoEffect` is the first case and is expected to fail. `StockReconnectTest` cuts the connection of six libraries at the second `WATCH` and at the `SET`.
`redis-cli` was tried once against a mock server: it reconnects and sends the rest, and has no setting against that.

With Lettuce's defaults, 22 restarts undid nothing in each of three runs: with SIGTERM, with SIGKILL, and with SIGTERM and a second `WATCH`. Each had over 300,000 commits.
