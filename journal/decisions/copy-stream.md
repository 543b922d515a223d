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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/copies.md) has the outline.

| Stage | Carries | Path |
|---|---|---|
| Scan of a copy of 1 MiB or more | Table files of about 16 MiB after compression, or 1/512 of a smaller disk | Beside the log |
| Scan of a smaller copy | Batches of up to 256 KiB, or 1/512 of a smaller disk | In the recipient's log |
| Confirmation of a scan by table files | No rows | In the recipient's log |
| Catching up | The present value of each key that changed | In the recipient's log |

Each batch names the **cursor** at which it begins and the one that it reaches, and applies only at the recipient's exact cursor. The
cursor is replicated, so a new leader on either side resumes. Files and batches have checksums. A damaged file is fetched
or exported again, and a damaged batch restarts the copy.

The cursor also names the donor's last change by its log index and the random id of the leadership that wrote it. A donor whose log lacks that entry, after a restore of
volume snapshots or `recover --trust-disks`, restarts the copy. So does one that has had over 1,024 leaders since. The receipts of a commit must name the same entry.

A server has a few files in progress, shared evenly among its recipients, and works on its oldest copies first. So moves commit one after another however many are open. Copies that have caught up take every second turn, so they never keep the others waiting.
Under `--server-rate`, copies from 32 KiB travel as files, because each replica fetches those within its own server's limit. Only the donor's leader exports then, and the files in progress together take about a second at that rate.

A copy that fills several files, such as a reshard's, exports several at once on all replicas of its donor. The leader divides the scan at positions that the [chunk sizes](../../docs/internals/copies.md#chunk-sizes) suggest, and sends the files in order.
A job with a `--rate`, or a server with a `--server-rate`, exports one file of a copy at a time.

A change of either leader discards the files in transfer. The next file has 64 KiB, and each accepted one doubles the size, so a slow copy advances between such changes.
If that first file takes over a second at `--server-rate`, because one row is that large, it is sent at once. Later transfers wait until the rate has paid for it.

Copies in the log cost time on the event loop. While a server applies users' writes, it starts batches only as fast as keeps the applying of moves within
2% of that loop for each millisecond of the [latency budget](../../docs/concepts/balancer.md#latency-budget).
