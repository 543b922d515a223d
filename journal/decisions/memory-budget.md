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
