# One memory budget for clients

## Problem

Sixteen clients that each pipelined 256 `GET`s of 1 MiB ended a server. So did 64 that never read, and 4,000 that stalled inside a large `SET`. The limits
were per connection, a read's size was only guessed, and a shard dropped the replies that did not fit its queue, so that routers asked again.

## Decision

The alternatives were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How large is a read? | The router reserves a size and sends it along. A longer value is refused, and the read is repeated with 16 times as much. | Reserving 1 MiB allows too few small reads. Dropping values on arrival wastes the network. Not reading from the peer stops Raft on that connection. |
| How much may one connection hold? | A fifth of the free bytes, so 64 MiB alone and less among many. | A fixed share is too small for clients that write a whole pipeline first, or too large for 64 of them. |
| When is input reserved? | For the whole argument, at its header. | As it arrives: thousands of partial arguments would all wait for the budget, and none could be told from a stalled client. |
| What if all hold a part, as `MGET`s do? | One connection at a time may exceed the budget. | Closing one fails a correct client. |
| What about stalled clients? | They are closed, but only while another connection waits. | An idle timeout also closes those that harm nobody. |
| What goes first? | Client connections take turns for 2 ms between polls, and a server reads 4 MiB of rows in one turn. Nodes and timers do not queue. | |

Large values in flight have a second, smaller budget of 30 MiB. Without it, hundreds of megabytes would be requested at once and miss the 1.8 s timeout.

## Figures

One run each, on three servers of one machine at a load average of about 70 on 32 cores, so the times are only upper bounds. No node ended.

| Load on one router | Failed replies | A small `SET` beside it | A `SET` of 1 MiB |
|---|---|---|---|
| 4 and 16 pipelines of 256 reads of 1 MiB | 0 | 27 and 70 ms | 135 and 110 ms |
| 32 `MGET`s of 60 MiB | 0 | 12 ms | 254 ms |
| 64 such pipelines, never read | | 64 ms | 232 ms |
| 1,000 of them | | `OVERLOADED` once, then 43 ms | 2.2 s |
| 4,000 stalled `SET`s | | 331 ms | 446 ms |
| 3,000 stalled frames of 2 MB on the peer port | | 13 ms | 4.6 s |

The refusal in the fourth row comes from the first burst, in which every read still has the smallest reservation and the router's queue fills.

## `SCAN` of a large tag

All keys of a tag have one position, so a cursor of position bits cannot point into it. A table of cursors in the router would not work behind a load
balancer, and a key count would skip keys after a delete. Ten bits of the cursor now select a slice by a hash of the whole key. Each call reads the whole tag,
which is acceptable at the size of a chunk.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/reference/data-api.md) has the outline.

| Limit | Value | Past it |
|---|---|---|
| One command | 65,536 arguments and 4 MiB; before `AUTH`, 16 and 4 KiB, inline too | Error at once; the connection stays usable |
| Inline command; nested or malformed input | 64 KiB; none | Error, then the connection closes |
| One `MGET` or `RANGE` reply | 64 MiB | Error. A reply is held whole, so when such replies fill the memory for connections, they are served one at a time. |
| Values of an `MGET` within a tag | 4 MiB | It is read in parts, and is `UNAVAILABLE` if one of its keys is written meanwhile. |
| One `MSET`, `MSETNX` or transaction | 1,024 commands, key arguments and watched keys each; 4 MiB; 64 keys whose values it reads, compares or increments; 1 MiB of returned values | Error, and no effect |
| Previous values that a shard keeps for the retries of `SET GET`, `GETDEL` and `EXEC` | The latest 2 to 4 MiB, each until its router's next write to that shard | A write whose reply a failover has lost is `UNKNOWN`, although it was applied. |
| `SCAN` pattern; `COUNT` | 256 bytes; 1,000 | Error; reduced to 1,000 |
| The patterns of one `CONFIG GET` | 1 KiB | Error |
| Closed connections whose commands still run | A sixteenth of the memory for connections, 32 MiB by default | The remaining commands of the oldest are cancelled |
| Operations running for one connection | 1,024 | The router stops reading |
| First attempts of all connections of a router | What its servers answered in the last 250 ms, from 1,024 to 16,384; and 32 MiB of pending values | The router stops reading from the connections that have more than an equal share, so TCP slows their clients. |
| Values above 32 KiB in flight from one router | 30 MiB | The rest wait |
| Input and replies of all RESP, Java and peer connections of a node | A quarter of the heap, 512 MiB by default | Clients wait in order, except for 32 KiB each, and for those that hold less than a fifth of what is free in a reserve of a sixteenth. Traffic between nodes never waits. |
| The same for one RESP connection | A fifth of what is free, at most 64 MiB by default | The router starts no command until the client reads. See [pipelining](../../docs/reference/data-api.md#redis-protocol). |
| While others wait for memory: time to send a command, or to read 1 MiB | 2 s; 0.5 s without any byte of a begun command | The connection closes |
| First attempts in flight from one router or Java client to one server | 2,048 | The rest wait. New ones get `OVERLOADED` if one has waited 1 s, or if 2,048 wait within 1 s of the last refusal. |
| Routers and Java clients that a shard remembers | 4,096 with their results, and 16,384 more | A retried write of a forgotten client ends `UNKNOWN`. So does a client's first write to that shard if its attempt gets no reply. |
| Operations pending in one router or Java client | 65,536 and 64 MiB | `OVERLOADED` |
| Connections to one router | 10,000, within the [descriptor limit](../../docs/operating/deployment.md#sizing). With TLS, at most one for each 128 KiB of heap, which matters below 1,250 MiB. | Error, then the connection closes |
| Time to authenticate | 30 s, or until 8,192 newer connections are open (one for each 256 KiB of heap) | The connection closes |
