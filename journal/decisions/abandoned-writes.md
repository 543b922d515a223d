# Writes that their clients have abandoned

## Problem

A stock Redis client times out, closes its connection, and resends on a new one. The router kept retrying the first copy for 10 s, so a
`DEL` could land after the same client's next `SET`. With two of three servers down for 6 s, up to 24 of 40 acknowledged `SET`s were lost.
The Java client had the same fault: an attempt of a write that ended `UNKNOWN` could arrive after the caller's next write, because the
session's floor stays at its oldest pending operation. Its pending writes of one key could also overtake each other.

| Library | Default timeout | Afterwards | Read in |
|---|---|---|---|
| Jedis 8 | 2 s | Closes, throws | `Protocol.DEFAULT_TIMEOUT` |
| go-redis 9.24 | 5 s | 3 retries | `options.go` |
| redis-py 8.2 | 5 s (none in 7.4) | 10 retries | `_defaults.py`, `client.py` |
| node-redis 6.4 | 5 s | Throws | `defaults.js` |
| ioredis 6.2 | None | Resends after a reconnect | `RedisOptions.js` |
| Lettuce 7 | 60 s | Resends after a reconnect | `RedisURI.DEFAULT_TIMEOUT` |

The abandoned copy can be in five places: on its way to the router, in a paused router's socket, in the router, on its way to a leader or in
its socket, and in a log. The last is harmless, because the log keeps the order.

## Options

Only the last was built; the others were compared by reasoning.

| Option | Why not |
|---|---|
| A shorter router timeout, and cancelling at the close | Needed, but leaves the attempt that is already on its way to a leader. |
| A deadline on each attempt, on the leader's clock | It trusts clock rates, and misses a killed router: ioredis and Lettuce resend at once, well within any usable deadline. |
| A fresh timestamp from the leader before every write | No clocks, but one more round trip for every write. |
| Refuse an attempt if its key was written since the router last heard from the leader | On a hot key a distant router would never succeed. |
| Let a conflicting `SET` be superseded by a pending one | Fast, but conditional writes still starve, and chains would need new replicated state. |
| **Chosen:** as the fourth, but the attempt waits in its key's queue until the router confirms it | One more round trip, without the value, and only after a conflict. |

## The argument

Each reply carries the server's logical time. A router adopts that time only after its next poll, which shows every close that had reached its machine.
It sends the adopted time with attempts whose callers still wait. So an attempt with time T was abandoned, if ever, after T. The caller's next
write begins later still, and arrives at a time above T. A leader lets an attempt into its log only if no write of the key that arrived after T has
entered, and otherwise asks for a newer T.

- Writes of earlier leaders count as having arrived when this leader saw the first write of its term.
- Writes of earlier owners count as having arrived when this leader saw the first write after the shard's last commit of a move. The check of the map version was [wrongly](../bugs/socket-3.md) taken to suffice.
- A lower sequence of the same session began earlier, so it is no conflict. That keeps one router's pipelines free of confirmations. A router therefore parses a
  command only after one more poll, which shows any close that preceded it ([clients-5](../bugs/clients-5.md)).
- The table of recent writes is exact for 65,536 keys. An eviction costs a confirmation, never safety.
- Nothing is replicated or stored, so the log's format and the model are unchanged.

An unconfirmed attempt delays its key for 20 to 40 ms, twice as long with each attempt, so a dead router costs little and a distant one succeeds.

## What cannot be proved

A request that the network delays, without its close, is indistinguishable from another client's. The timeout of 1.8 s covers a lost close, by
the router's clock; a request that itself arrives late is not covered, as in Redis.

TCP also does not tell a close from a half-close, and `nc -N` relies on the latter. Treating every end of input as a cancellation would be simpler, but
breaks such scripts. So input counts as a batch only if its client never waited: not for an earlier reply, not for 50 ms, and not for a paused router.

A script that waits for one reply and then half-closes, such as `(echo AUTH ...; sleep .1; echo SET ...) | nc -N`, is therefore no batch. Of 45 such
writes to version 0.3.0, 12 got `OK`, 19 `UNKNOWN` and 14 `UNAVAILABLE`. None lacked a reply, so the report of silent drops did not hold for plain TCP. It did for
TLS, where Netty's BoringSSL engine sends nothing after the client's `close_notify`, and for a last command without its line end.

| Option for such a script | Why not |
|---|---|
| Let a handshake not count as waiting | The first write of every reconnected stock client, which is the resent one, would rest on the router's clock. |
| Send a byte, and see whether a reset comes back | RESP has no byte that a client ignores, and a proxy acknowledges in any case. |
| Send the attempt with a logical time from before the close | Safe, but an idle router has no recent time, so the script would still fail at random. |
| The JDK's TLS engine, which supports a half-close | Every client would get its slower handshakes on the logic thread. Not measured. |
| In 0.4.0: keep cancelling, and always report it | The error names `QUIT`, an incomplete command gets an error, and TLS gets a reset instead of a clean close. |

Users expect such a script to work, so the third option was built after all. At the end of the input the router copies its adopted times, and each later attempt of that connection carries the copy.
The leader admits it at once or refuses it. The random failures had two causes, and the argument two gaps:

| Problem | Remedy |
|---|---|
| An idle router has no time | A new connection makes it ask up to 16 servers, at most every 250 ms. Asking all 400 would cost each router 400 handshakes at its first client. |
| An idle shard's term began with the script's own write | The leader notes the time when it begins to serve. |
| A retry has a newer map version than its caller could know | The time must also follow the shard's last commit of a move. |
| A queued write can get its sequence after the same client's next one | The router refuses it, by a table of 4,096 key hashes. |

Rejected: treating inline commands as a batch, which is deterministic but moves those clients from "no clock" to the router's clock; and an urgent byte, which a closed socket answers with a reset, but a proxy does not.

The exception for batches lost writes, and is gone: see [clients-5](../bugs/clients-5.md).

## Evidence

| Check | Before | After |
|---|---|---|
| `StockClientFaultsTest`, six libraries | 8 lost rows, of Jedis and go-redis | None |
| Black-box scenario `shard-quorum` | 4 reads of an undone write | None |
| The simulator, with everything but the leader's check | Fails in seed 1 | 1,640 seeds pass with the check |

Wrong guess: the simulator's resending client first reported a violation in seed 99. It was the liveness phase's own write of that key, which a
read still in flight saw.

## Cost

One run of `redis-benchmark` through three routers on ten keys, on a busy machine, gave 118,000 writes a second with a p99 of 31 to 35 ms, against
140,000 and 10 to 11 ms in version 0.2.0. The storage engine changed in between too, so the share of the confirmations is not known.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/guarantees.md) has the outline.

Suppose that a client sends `SET k old`, gives up after a timeout, and then sends `SET k new` on another connection. The first write is **abandoned**, but it may still be waiting in a paused process or in the network. If it ran
now, it would undo the second.

Shardfence prevents that: an abandoned write takes effect before any write of its key that begins afterwards, or never. That holds whichever router or Java client sends the
later write, and however long an attempt is delayed in a paused leader or in the network between nodes. The cluster must be able to tell that the client has given up:

| A write is abandoned when | This rests on |
|---|---|
| It ends with `UNKNOWN`, its Java client is closed, or its own future is cancelled or completed, as by `orTimeout`. A timed `get` and the cancellation of a dependent stage abandon nothing. | No clock |
| Its router or Java client dies | No clock |
| The close or half-close of its RESP connection reaches the router's machine, even if the router is paused or has not accepted the connection yet | No clock |
| It is a transaction that watches the key, whose client gives up in any way after the reply to its [`WATCH`](../../docs/reference/data-api.md#safe-writes) | No clock, and nothing about the network |
| Its client has been unreachable for 3 s, so that the router has ended the connection | The timers of the router's machine |
| It closes its RESP connection behind more input than a paused or busy router has read, after a timeout of any length | A link that delivers within three round trips and 10 ms, [as below](../../docs/concepts/guarantees.md#closes-behind-a-backlog) |
| 1.8 s have passed since the router started it, if the close was lost | The router's clock, and a client timeout above that |
| Pauses of the router, or failing commands of its connection, have kept it waiting for 30 s. It then gets `UNAVAILABLE`. | The same. Lettuce keeps its connection after a timeout, which is 60 s by default. |

The 30 s count from when the router reads a command, or from the start of its pause, and exclude waits for memory.

**The Redis protocol leaves two gaps, which the Java client and [safe writes](../../docs/reference/data-api.md#safe-writes) do not have.** Use those where it matters.

- No server can tell a request that the network delayed on its way **to** the router from a new one, even if the connection's close arrives with it. A plain write can then undo a later one, and
  [no system can prevent that](../bugs/wire-1.md). With a stock client's default timeout, it takes an outage of about 2 s, a loss of packets that spares the keepalive probes, or a proxy. The same holds for a command that
  still waits in a pipeline when the network loses the close, unless the network also lost a reply before that command started.
- A client that times out without closing its connection gives no sign at all, so only a watch and the last two rows of the table cover it.
