# known-4: nodes that are partitioned during a recovery acknowledge writes that are lost

**Found by** a model that turned the project's recorded faults into tests.

**Open.** No fix exists that keeps shards serving without the coordinators.

**How it shows.** Two of a shard's three servers and a client are cut off, and `recover --lost-nodes` names those servers. The client's `SET` returns OK. After the partition ends, a `GET` returns the earlier value.
Servers that miss `restore --volumes` [do the same](later-servers-outlive-a-restore.md#what-remains).

**Cause.** The named servers are a quorum of the old history, and no message of the recovery reaches them.

**Proof.** Take two runs in which that quorum and its client hear nobody else. In the first, all other nodes are down and return later. In the second they run, and the operator recovers them.

1. The quorum receives the same messages in both runs, so it acknowledges the write in both or in neither.
2. In the first run it must acknowledge, because a shard with a majority serves through an outage of the coordinators, however long.
3. The survivors cannot tell the second run from one in which the quorum is destroyed, where the recovery must finish. So it finishes without the write.

Only a weaker step 2 avoids the loss: a lease from the coordinators, which the recovery outwaits. Every outage of the coordinators that outlasts the lease would then stop all shards.

A node that cannot be told of its loss is in the same state: one with the certificate of a removed CA, or of release 0.6.2 or earlier.
The notice is not durable, but a restarted node is unverified. Only a lost node that was never told could verify it, or lost nodes that are a whole cluster by themselves.

**Way out.** Power off the named nodes, or block their clients, before the command.

**Test.** `PartitionedLostNodesTest`, expected to fail: the write returns OK, and the read "before". It does not cover `restore --volumes`. Its other case passes: nodes that were told restart out of reach, and serve nothing.
