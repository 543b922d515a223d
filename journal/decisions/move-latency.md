# Where writes wait during a move

## The two peaks

Write p99 had one peak of 31 to 50 ms at the first exports, and one of 58 to 86 ms at the first commits. Both also appear with the data in tmpfs, so neither is the disk's.
The event loops' CPU samples, in intervals of 50 ms, show them:

| Peak | The loop was busy with | Change |
|---|---|---|
| First exports | Loading classes, linking lambdas, and protobuf's reflection in `UnknownFields`, which builds an accessor table for each new message type and later a class for each accessor | `ServerWarmUp` loads and links the classes at the start. `UnknownFields` scans the serialized bytes. |
| First commits | `RowCache` cleared its index of 32 MiB for 20 ms. A catch-up is the first read on a server that has only been written to. | The index is allocated by pages of 64 KiB. |

Those changes alone left both peaks at about 50 and 60 ms on a quiet machine. `-Xlog:class+load` then showed what preloading cannot do: each donor still generated 20 lambda classes in its first exports.
The class archive's training had one replica, so no follower had ever exported, confirmed or relayed. It now has two.

| Highest p99 of 250 ms, three runs each ([method](move-cost.md#second-round)) | Before | After all changes |
|---|---|---|
| At the first exports | 55; 46; 53 | 37; 35; 34 |
| Around the first commits | 46; 49; 69 | 55; 35; 37 |
| p99 of the whole move | 39; 38; 43 | 36; 23; 22 |

**The bound is not met.** What remains of the first peak is spread over code that runs for the first time. For the second, the suspects are the recipients' write path, which has never run, the client's first connections to them,
and collections of 10 to 18 ms while a heap of 64 MiB grows. One run with `-Xms512m -XX:+AlwaysPreTouch` had a second peak of 34 ms instead of 74. Both peaks occur once in a process's life, so they decide the p99 only of a move that lasts seconds.
Running a move and writes at a server's start would probably remove them, as the coordinators' warm-up does for a failover. That was not tried.

## While files flow

p99 is 10 to 21 ms, against 5 to 6. A separate process that syncs one page sees 1.4 ms at the median and 6 to 7 at p99, and a write waits for the sync in progress and then for its own.

I expected that less bulk I/O would cure it. `BulkIo` was made to wait until the device's queue, from `/sys/dev/block/*/inflight`, was short, so that six servers would share one queue depth.
One run each, of 3,000 MiB, without a check of the rows. RocksDB was still compacting, and the idle p99 was 9 to 13 ms. The disk's own speed varied by a factor of 1.9 between runs.

| Variant | MiB/s | Device busy | Sync p50 and p99, ms |
|---|---|---|---|
| As it is | 401 | 93% | 1.9, 13.3 |
| No cuts of the rate, as in all rows below | 573 | 90% | 1.5, 6.1 |
| Wait for an empty queue, up to 5 ms | 357 | 88% | 0.9, 9.2 |
| Wait for fewer than two requests | 263 | 93% | 2.3, 10.9 |
| Exports also wait for an empty queue | 257 | 90% | 1.4, 9.7 |
| The same with blocks of 256 KiB | 244 | 90% | 1.2, 8.4 |
| Idle for as long as each operation took | 197 | 84% | 1.3, 8.5 |
| Two export threads | 307 | 86% | 1.3, 16.8 |

The guess was wrong, and none of it was kept. At a third of the rate the device was as busy and the syncs as slow, because six logs and the compactions keep it busy by themselves. A disk for each server should differ, and was not measured.

The first two rows suggested that the cuts cost rate and bought nothing. Reading the controller gave two causes, both fixed and neither timed alone:

- An export reported the time for each 512 KiB of rows as its read's duration, with all its computing. Cold code so looked like a late disk. It now reports only the time in which it did not compute.
- A cut is a share of the best recent throughput, which in a move's first second is small, and the cut then kept it small. It is now undone within four times as long as the work had run.

## After an abort

From 1 to 2 s after the OK, p99 was 3.9 ms, and 5.7 in the next 8 s, against 6.0 before the reshard. That is one run, with 800 MiB of rows to free. The earlier build had 4.8 and 4.8.
