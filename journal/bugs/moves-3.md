# moves-3: A copy never caught up when rows were written in two steps

**Found by** a model that tested moves, without any fault.

**How it showed.** Clients wrote each new row small and then large, faster than a throttled reshard sent. They were never slowed, the job did not end, and its remaining bytes stood still.

**Cause.** The rewrite of a key in the backlog was free, whatever its size, but earned credit for its whole size when it was sent. The estimate of the backlog was capped
at the chunks' size when the copy began.

**Fix.** A rewrite costs its growth. The estimate's cap follows the chunks' growth since the replica's start.

**Cost.** A growing rewrite of a hot key can wait for credit, as a new key does.

**Test.** `ShardReplicaTest.growthOfRowsInTheBacklogCostsCredit`.
