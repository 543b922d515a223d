# A split stalled all writes of dense servers

**Found by** a model testing the system's limits. On 12 overloaded servers with 1,000 replicas each, a split of 1.8 million chunks stalled all writes for 15 s, although a split is to freeze nothing.

**Cause.** The coordinator told all shards at once. A replica that applies a split deletes the size sample of each chunk and stores two new ones, which costs about 4 µs for each new chunk. A server applies entries in the order of their commit, so every write waited for all of its replicas.

**Fix.** `SplitPacer` spreads the lists that only announce a split, at 40 chunks a millisecond on each server. A shard could always apply a split arbitrarily late, so the protocol is unchanged. A new leader continues at that pace, and any other reason for a list sends it at once.

Three servers had 1,000 replicas and 450,000 chunks each, with 900,000 rows and 600 writes a second through RESP. The coordinators' `exceedsSplitSize` was patched to begin the split on demand. The 8 cores were reserved, and the disk was shared with other work.

| | Slowest write, ms | Failed writes |
|---|---|---|
| Before, two runs | 1,930; 1,858 | 11; 12 |
| After, two runs | 136; 146 | 0; 0 |

RESP fails a write after 1.8 s, so the first row understates the stall, which lasted about 4 s. With and without the fix, the median write takes about 10 ms instead of 2 for some 25 s, while the leaders measure their chunks.

**What failed.** A profile put two thirds of the split's own time in the removal of an unbounded range from a bitmap. Bounding it, which was kept, left the stall as it was: most of the cost is in the store's writes.
Storing the samples in layers, as the coordinator stores its map, would avoid those writes, but needs a new stored format. Pacing by a shard's leader cannot tell which lists a stop waits for.

**Test.** `SplitPaceTest`, whose two tests fail without the fix.

**Cost.** Such servers take 22 s to apply a split. A backup or a change of the settings in that time sends all lists at once, and so can still stall them.
