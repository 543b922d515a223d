# move-latency-after-backups: a Java client stalled for 130 ms at its first topology with a map

**Found by** a model timing 0.7.0 and 32611e98 alternately with `scripts/measure-jobs`. Write p99 during moves rose from 46 and 51 ms to 156, 163 and 172, but only if backups preceded the moves.

**Trace.** The shards' entries showed freezes of 10 to 30 ms, and no stalled event loop on a server. In the client, the writes to all shards ended in the same 20 ms, so its own event loop had stalled.
Samples of that thread showed `Topology.mergeFrom` in the static initializers of protobuf's descriptors, for 130 ms.

**Cause.** Protobuf parses a map entry through its descriptor, and builds all descriptors at that first use. The first commit of a move makes the client fetch a topology. Since [known-5](known-5.md), that has a map of repositories
after the first backup. 0.7.0 had the same stall through `join_ids`, in any cluster with an added node. It happens once in a JVM.

**Fix.** `ShardfenceClient` loads the descriptors before it starts its event loop.

**Rejected.** Repeated fields instead of the two maps have the same bytes, but the next map would bring the stall back. A background thread would run protobuf's cyclic initializers beside the event loop.

**Result.** `scripts/measure-jobs --rows-mib 600 --jobs backup move`, alternately on a quiet machine. Write p99 during the moves was 70, 67 and 48 ms for 0.7.0 (8c285cba), and 62, 55 and 56 for 90fe070f.
The slowest write took 137, 113 and 114 ms, and 123, 101 and 84.

**Cost.** The first `connect` of a JVM takes that much longer.

**Wrong guesses.** The slowest write took about 200 ms in every run, which suggested one of four timers of that length. The confirmations of delete records and of changes were suspected too.

**Test.** `ClientStartupTest`, which fails without the fix.
