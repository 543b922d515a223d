# tools-3: A cluster that was created again from its file had too few replicas

**Found by** a model that tested the operator's tools. Its report was lost, so the cause below is the one that reading found for its one-line summary.

**How it showed.** A shard of the recreated cluster had one replica.

**Cause.** `ClusterFile.withoutNode` deleted a removed server from the initial replicas, and put none in its place. Two replacements could leave one.

**Fix.** The file gives each such replica to the server that `ReplicaPlacement` chooses. Running servers never act on the initial replicas, only on a coordinator's topology.

**Cost.** A file that an earlier release has shortened stays so.

**Test.** `ClusterFileTest.droppedServerPassesItsInitialReplicasOn`.
