# marker-1: a timed-out write behind failing `SCAN`s undid a later one

**Found by** a model testing the fix of [stock-2](stock-2.md). Behind 40 `SCAN`s of an unavailable shard, a `SET` that Lettuce had timed out took effect after 72 s.

**Cause.** Only operations on keys advanced the outage clock. A scan is the one other command that can wait for a shard.

**Fix, cost and test.** Its failed pages count too, at the cost that stock-2 names. `OutageClockTest.writeExpiresBehindScansThatFail`.
