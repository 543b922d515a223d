# `recover --lost-nodes` keeps a shard from electing its leader

**Found by** seed 52,000,485 of `LostNodesSeedsTest`.

**How it showed.** The command ended after its 60 s with "shard 3 has no leader yet". The shard elected one 0.3 s later.

**Cause.** One of the two survivors had restarted and was catching up, so the survey found no electable replica, and each round ordered the other to replace the voters again: about 190 times, with the same voters.
Every such order enters a new term, and the rounds follow each other faster than an election.

**Fix.** An order that would not change the voters is repeated only after 5 s. Leaving it out altogether was rejected: by reading, a replica that is catching up to a floor which no survivor reaches may need it.

**Test.** The seed, in `LostNodesSeedsTest`. It failed without the fix.
