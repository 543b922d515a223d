# A hold kept a shard forming (fixed)

**Found by** simulator seed 9300045: "shard 4 is still forming" after 120 s, with three usable voters.

**Cause.** A server was removed while one of its shards was still forming, and a hold then paused that replica move. A shard becomes active only when no change is in progress,
so it served nothing until the hold was released. The first guess was a commit witness that blocked a promotion, but the shard had none.

**Fix.** The move of a forming shard is cancelled instead. It has no rows, so nothing is wasted, and the removal starts it again after the hold. Letting the move go on would change members under a hold.

**Test.** `SeedsTest.holdDoesNotKeepAShardForming` runs that seed, which failed before the fix. A change of the schedules can make it miss the case; there is no scripted test.
