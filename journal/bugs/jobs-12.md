# jobs-12: With a new leader every 3 s, a hot chunk was never split

**Found by** a model testing jobs under leader changes. No split came in 150 s and 51 terms, and one came 15 s after the last change.

**Cause.** Every coordinator measures the rates, but the 15 s for which a hot shard's load must stay separable were counted in the leader's `ChunkSplitter`.

**Fix.** `OperationRates` counts them on every coordinator. Logging that time was rejected: it is a measurement, which any coordinator can repeat.

**A wrong first attempt** split as soon as those 15 s had passed. The simulator then split 12 chunks into 96 without moving one. The first period after a split has no rates of chunks, the second ends in the same sample as the 15 s, and the splitter runs before `HotChunkMover`.
The old code had given the mover its turn only by the phase of two timers. The leader now waits 1.5 s more, so a split for load needs one term of about 2 s.

**Test.** `SplitScenariosTest.hotChunkSplitsWhileTheLeaderChangesEveryThreeSeconds`.
