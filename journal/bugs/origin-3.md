# origin-3: a coordinator's disk from a creation without shards loses a stop

**Found by** a model testing the fix of [history-8](history-8.md). In 2 of 14 runs the old disk won the election and the hold was gone. In 6 the group had no leader.

**Cause.** Until a shard had formed, a coordinator announced no creation id to anyone, although only the servers needed that exception.

**Fix.** The id is chosen for each peer, and coordinators always compare theirs. It costs one more flush at a cluster's creation.

**Test.** `LostTopologyTest.coordinatorOfACreationWithoutShardsIsRefused`.
