# kernel-4: A retired shard kept its majority in one zone, which then blocked stops and backups

**Found by** a model testing the core. After an outage of zone a, the repairs had put two replicas of each shard into zone c. Only the active shards moved back. When zone c failed, `stop` and `backup` exited 75, although `status` and `health --strict` had named no problem.

**Cause.** Repairs move retired shards, but the optional moves, the placement warnings and the check of zones left them out. Stops need the retired witness shards, and backups need all.

**Fix.** A retired shard takes the optional moves that improve its spread over zones or hosts, and counts in the warnings and in the check of zones. It takes no move for evenness, and counts for no server's share.

**Cost.** One move of an empty replica for each such shard.

**Test.** `RetiredShardTest`.
