# The copy stream is keyed by a cursor, not by a batch number

The cursor remains. [copy-by-files.md](copy-by-files.md) replaced the list of changes, and [chunk-sizes.md](chunk-sizes.md) the exact counts and checksums.

## Problem

A copy must survive the failover of the donor's leader, the recipient's leader and the coordinator, and a pause of hours under a
hold. A deposed donor leader may keep sending. The checksum at the freeze must not read rows, or a 64 MiB chunk would stall its writers.

## Options (compared by reasoning)

| Change tracking | Why not |
|---|---|
| Dirty keys in the donor leader's memory | Lost at a donor failover, which would restart a 64 MiB copy. |
| The donor's Raft log as the change stream | A paused job would pin the log for as long as the hold lasts. |
| A version in each row, and a rescan for newer rows | Deletes need tombstones, and every catch-up round reads the whole chunk. |
| A replicated list of changed keys for each copy | Chosen. It costs one more store write, only for writes to chunks being copied. |

Numbered batches are gapless only while one sender numbers them: two donor leaders can build different batches with the same
number. So a batch names the cursor that it starts from and the cursor that it reaches, and applies only if the first equals the
recipient's. Any replica that has applied at least as many changes as the cursor counts can continue the stream.

Each shard keeps a byte count and an additive checksum for every chunk, updated by every write. That costs a read of the old
value on each write. It buys a freeze that takes constant time per chunk, exact sizes for the balancer, and checksums that do not
derive from the stream.

A commit for which a shard holds no receipt cannot happen while the protocol holds. The first draft threw an exception there. That
would stop every shard on the server, again at each replay, so the shard logs an error and withholds its receipt instead: stops stay
`retryable`.
