# The RESP router

## Parser

Netty's `codec-redis` was the first plan. It was not tried, for these reasons: the limits must differ before and after
`AUTH`; an oversized value should get its error at the header and then be skipped, since closing would reach a client
that is still writing as a reset; and commands are parsed only when there is capacity to run them, whereas a decoder
pushes everything in the buffer. `RespFuzzTest` covers the parser that was written instead.

## Order

Running a connection's commands one at a time would limit a pipeline to one fsync per command. They run concurrently,
1,024 at most, and only those on the same key wait for each other. The cost is that another client can see a later
write on another key first; no promise covers more than one key.

## RESP3

Wrong guess: that refusing `HELLO 3` with `NOPROTO` suffices because clients fall back. ioredis 6.2 does, but the source
of node-redis 6.4 defaults to RESP3 and has no such path. For these commands the protocols differ only in the null and
the map, so the router speaks both.

## `MULTI`

Answering `MULTI` with an error and then running the pipelined commands would apply writes that the client reports as
failed. Refusing everything until `EXEC` would block a client that saw the error and went on. So the refusal extends to
`EXEC` only when more input had already arrived behind `MULTI`.

That made the result depend on TCP segmentation: a client that sends each command in its own packet, without waiting, had
its writes applied and its transaction reported as failed. Now `MULTI` succeeds, so every client goes on to `EXEC` or
`DISCARD`; the commands between are refused, and `EXEC` says `EXECABORT`.

## `SCAN` cursor

The exact cursor is a position and a key, but clients treat it as an integer, some as a double. Cursors stored in the
router would not survive its restart. The cursor is the top 53 bits of the position, and a reply holds whole buckets.
The cost is that one `{tag}` is never split, so its matching keys must fit 64 MiB; the Java client has no such limit.

With Redis's default `COUNT` of 10, `redis-cli --scan` took 22.4 s for 752,057 keys (load average 60 on 32 cores): one
quorum read for every 10 keys. The default is now 250.
The same command then took 4.3 s for 1,225,651 keys (load average 50).

## Throughput

Single runs on a default `local up` cluster with 256-byte values, at a load average of 50 on 32 cores, so lower bounds.

| Client | `SET`/s | `GET`/s |
|---|---|---|
| `redis-benchmark -c 50 -P 32 -r 500000 -d 256`, one router | 30,700 | 95,300 |
| `ShardfenceClient`, 4,000 operations pending | 57,200 | 120,800 |

The Java client's event loop used 4.6 µs of CPU per read and 6.1 µs per write, warm-up included. One unpipelined
connection with 3-byte values had a p50 of 1.7 ms for `SET` and 0.09 ms for `GET`.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/reference/data-api.md) has the outline.

### Listing keys

**`RANGE`** returns the keys of one tag from `from`, included, to `to`, excluded, in the order of their bytes. Its cost follows the rows that it returns.
It is not a Redis command, so send it through a client's generic call, such as `execute_command` in redis-py.

```
RANGE {m17}:date:2027-01 {m17}:date:2027-02 LIMIT 100 WITHVALUES
RANGE {m17}:date:2027-01 {m17}:date:2027-02 LIMIT 100 WITHVALUES AFTER {m17}:date:2027-01-09:p4711
```

| Option | Effect |
|---|---|
| `LIMIT n` | At most `n` keys. Fewer means that the range has ended. Without it the reply has the whole range. |
| `AFTER key` | Begins after this key, in the direction of the read. Pass the last key of a reply to get the next. |
| `REV` | Descending order. `from` is still the lower bound. |
| `WITHVALUES` | Each key is followed by its value, in the same flat array. |

All key arguments must have the same tag, or the reply is `CROSSSLOT`. The shard reads up to 10,000 rows or 256 KiB, values included, at one instant. A longer reply
joins several such reads, and has each key that exists throughout exactly once.

**`SCAN`** returns each key that exists throughout the scan exactly once, even while chunks move. A cursor works on any router and is below 2^53. A `{tag}` of up to 1,000 keys comes in one reply, whatever `COUNT` is.
Inside a larger tag, the router that returned a cursor keeps its key, among its 16,384 most recently used. While that router is unreachable, the next call is `UNAVAILABLE`. If it has restarted or forgotten the cursor,
the call says `ERR cursor expired`, and the scan must start again. A router that is short of memory returns about 16 keys at a time.
If the pattern has its `{tag}` before any wildcard, as `index:{m17}:2027-*` has, the scan visits only the keys that begin with its literal prefix. Any other pattern, even `*{m17}*`, visits every row of the cluster.

### Monitoring tools

`redis-cli --stat`, `redis-cli --bigkeys` and redis_exporter work. `--memkeys` and `--hotkeys` do not.

`DBSIZE` is an estimate from the samples with which shards measure their chunks. It is exact while each chunk has at most 512 rows, a shard has at most 512 occupied chunks, and no move or split is in progress.
Otherwise it is usually within a few percent. A cluster of more than 64 shards is extrapolated from 64 of them, so a few very large tags can distort it.
A Java client that cannot reach a coordinator also extrapolates for the shards that it does not know.

`INFO` has the same count, up to 1 s old. If a shard does not answer within 250 ms, it has the router's last count, or none. Its connections, commands and memory, which is the Java heap, are those of the router that answers.
[Monitoring](../../docs/operating/monitoring.md) has the cluster's own metrics.

### Timeouts and closed connections

The router answers an operation within 1.8 s of starting it, which is below the default timeout of every stock client. If round trips between
servers exceed about 100 ms, raise the clients' timeouts, and the router's with `SHARDFENCE_NODE_OPTS=-Dshardfence.resp.timeoutMs=MS`.
A client should close its connection after a timeout. For one that does not, such as Lettuce, a write that an outage has kept waiting for 30 s [fails](../../docs/concepts/guarantees.md#abandoned-writes), as do all writes in the first second after a pause that long.

The router ends a connection whose client has been unreachable for 3 s, so that no write arrives late through a long outage of the link. It sends a TCP keepalive probe each second for that.
On a link that loses 1% of its packets, an idle connection ends about every 40 minutes. Both times grow in proportion to `shardfence.resp.timeoutMs`, in steps of 1,800.

When a connection's input ends, as with `nc -N`, the router cannot tell whether its client has given up. Each unanswered write gets its result, `UNAVAILABLE` or `UNKNOWN`.

| The input ends | Unanswered writes |
|---|---|
| Within 50 ms of the last command | Run, unless they [could undo a later write](../../docs/concepts/guarantees.md#abandoned-writes): since the router last heard from the key's server, another client has written the key, other clients have written 65,536 keys there, or its shard has changed its leader or its chunks. |
| Later | Are cancelled |

With up to 16 servers, a router hears from each every 100 ms or sooner. With more, it hears from those that it uses, and a new connection makes it ask up to 16.
On a server with more than two cores, a connection that was already open can take 25 ms to hear of another connection's write.
A script that ends with `QUIT` and keeps its output open has none of these limits.

### Credentials

In a cluster with credentials the port requires TLS and `AUTH NAME PASSWORD` of a [user](../../docs/operating/security.md#users), or `AUTH` with `resp.password`. A command beyond the user's role gets `NOPERM`.
The only user is `default`. A cluster without credentials answers `AUTH` with an error, so a client that expects a password notices that there is none. An HTTP request closes the connection.
With TLS 1.3, `close_notify` is a [half-close](../../docs/reference/data-api.md#timeouts-and-closed-connections). With TLS 1.2 it closes both directions: if a command is unanswered then, the router
resets the connection, and the writes that have arrived run without replies.

### Commands and pipelines

Every server is a router, and looks like one standalone Redis server with all the rows. `shardfence local nodes` lists
the ports.

```
redis-cli -p PORT SET payment:17 settled NX
redis-cli -p PORT --scan --pattern 'payment:*'
```

| Command | Notes |
|---|---|
| `GET`, `STRLEN`, `TYPE`, `TTL`, `PTTL` | Every row is a string, and none expires. `STRLEN` costs as much as `GET`. |
| `SET key value [NX\|XX\|IFEQ expected] [GET]`, `SETNX`, `GETDEL`, `DELIFEQ key expected` | The expiry options of `SET` are refused. |
| `INCR`, `INCRBY`, `DECR`, `DECRBY` | On 64-bit integers. The cluster applies each once, but a client that resends one after an error adds twice. |
| `MSET`, `MSETNX` | Atomic. Keys that do not share a tag get `CROSSSLOT`, and nothing is written. |
| `MGET`, `DEL`, `UNLINK` | One instant if the keys share a tag, for `DEL` and `UNLINK` up to 1,024 keys. Otherwise as `EXISTS`. |
| `EXISTS` | One operation per key. A failure on any key fails the command; a `DEL` that deleted some keys first says `UNKNOWN`. |
| `WATCH`, `UNWATCH`, `MULTI`, `EXEC`, `DISCARD` | On one key or one tag. See [safe writes](../../docs/reference/data-api.md#safe-writes). |
| `RANGE from to [AFTER key] [LIMIT n] [REV] [WITHVALUES]`, `SCAN cursor [MATCH glob] [COUNT n] [TYPE string]` | See [listing keys](../../docs/reference/data-api.md#listing-keys). |
| `DBSIZE`, `INFO [section...]` | See [monitoring tools](../../docs/reference/data-api.md#redis-protocol). |
| `PING`, `ECHO`, `QUIT`, `SELECT 0`, `AUTH`, `HELLO` | Connections speak RESP2 until `HELLO 3`. Inline commands work. |
| `CLIENT ID\|SETNAME\|GETNAME\|SETINFO`, `COMMAND`, `CONFIG GET` | Fixed replies, enough for stock clients' handshakes. |

The replies are those of Valkey 9.1, with which `ValkeyDifferentialTest` compares them. An error can have an explanation after Valkey's text. Every other command gets an error that says that it is not supported.
`EXEC` needs a `WATCH`, so turn transactions off in clients whose pipelines use them, such as with `pipeline(transaction=False)` in redis-py.

**Pipelining.** Replies come in order, and one connection's commands on one key take effect in order. Commands on
different keys run concurrently, so another client may see a later one first, and a later one can succeed although an earlier one failed. A client may send a whole pipeline before it reads, as redis-py does. Once its replies fill
the [connection's memory](../../docs/reference/data-api.md#limits), at about 100 bytes more than the value for each, the router reads up to 16 MiB more of commands. If the client then reads nothing for 5 s, the connection closes.
While a pipeline has a [backlog](../../docs/concepts/guarantees.md#closes-behind-a-backlog), the end of a reply can wait for the next reply, and a write whose key another client writes waits for a proof of its connection.
That takes 10 to 50 ms on a LAN, and [longer](../../docs/concepts/guarantees.md#closes-behind-a-backlog) in a steady stream or over a long round trip. The commands that wait behind it for the same key then run together, and share its error if it fails.
So do those behind an increment or another write that reads its row's value.

The tests run `redis-cli`, Jedis, node-redis and ioredis with their default settings while chunks move. They run the last three, Lettuce,
redis-py (version 4 with the timeouts of 8) and go-redis (version 5) through pauses, kills and quorum outages.
