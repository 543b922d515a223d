# record-3: one Java Watch admitted several writes

**Found by** a model that recorded random batches. Two calls of `writeIfUnchanged` with one `Watch` both incremented an unwatched key, although the Javadoc promises at most one write.

**Cause.** Only a write of a watched key ends a watch on the shard, and a `Watch` had no state.

**Fix.** A write consumes its `Watch` when it is called. The `Watch` becomes usable again only if that write has certainly had no effect: a condition failed, or the error was definite. So a repeat after `UNKNOWN` or a cancellation returns false. An empty batch only tests the watch.

The shard could instead have counted each transaction as a write of its watched keys. That would fail the watches of all other clients that only read those keys, also over RESP, where Redis fails none.

**Cost.** Of two concurrent writes with one `Watch`, the second returns false even if the first turns out to have no effect.

**Tests.** `JavaWritesTest.oneWatchAdmitsOneWriteOfOtherKeys` and `batchWithoutAnEffectLeavesItsWatchUsable`.
