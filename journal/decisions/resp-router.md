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
