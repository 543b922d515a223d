# capacity-1: An import and a node removal count on the same room

Open. **Found by** a model that read the [checks of room](../decisions/placement-timers.md#not-solved). Another showed it against fake shards.

**How it shows.** Six servers are 70% full. A removal would fill the others to 84%, an import to 87.5%, and both to 105%. Both are accepted, in either order. The manual says that a job which would exceed 95% is rejected.
By reading, the removal then waits for room and says so, and no row is lost.

**Cause.** `DiskSpace` counts copies, rebuilds and planned replicas. It counts neither the rows that an import has yet to load, nor the replicas of a leaving server that have no destination yet.

**Not fixed.** No fix was attempted. `DiskSpace` would need each shard's remaining part of a load, and it also decides repairs and shedding. The check of an import would need the removal's check, run on that forecast.

**Test.** `RemovalDuringImportTest`, as an expected failure.
