# seed-2159: A damaged store waits for a former voter

**Found by** the simulator, in seed 2159.

**How it showed.** A server came back with an old disk, and then a block of it was damaged. It never replaced its store, and all its replicas stayed unusable.

**Cause.** A damaged store is discarded only after every other voter has offered a snapshot. The voters came from the replica's own log. That was behind the leader's, and a damaged
replica does not advance it, so it named a server that had left the group.

**Fix.** `IntactCopies.getVoters` takes the voters of the latest offer if that is ahead of the log. An offer is committed state, so its membership is the more recent one.

**Test.** `IntactCopiesTest.damagedStoreBehindTheLogNeedsNoOfferFromAFormerVoter`. The fix costs nothing.
