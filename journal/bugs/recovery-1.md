# recovery-1: `recover --lost-nodes` planned from an old topology

**Found by** a model testing recoveries. It also noted, by reading, that a coordinator which was down during `shard add` has the same effect.

**How it showed.** A replaced coordinator still ran, and was first in the cluster file. The dry run exited 0, but omitted two later shards that had lost their quorum. The real run exited 75 for ever.

**Cause.** The command sent its request to the first node with a history, which plans from its own topology.

**Fix.** The command asks all coordinators and three servers, and chooses the latest topology. A node refuses the request if a survivor has a shard that its topology lacks, which also covers HTTP callers.
A server can now plan beside a coordinator leader that has lost entries, so commit witnesses rule out a loss only if that leader has the same topology.

**Tests.** `LostNodesOptionsTest` and `SurveyResultTest`.

**Cost.** The command waits 5 s for each silent node that it asks, and that was not named as lost.
