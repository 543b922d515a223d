# closing-12: An unrelated shard's outage kept a loss acceptance in force

**Found by** a model attacking the fix of [lineage-4](lineage-4.md). An unrelated shard was down, and the coordinator had restarted. After an import and an acceptance, the replicas started on disks from before the import, and 60 of 60 rows were "not found".

**Cause.** The acceptance ended only once every shard had reported to that leader.

**Fix.** Only the owners of the accepted positions must have reported. An early end is safe: it only keeps a range refused.

**Test.** `LossAcceptanceEndTest`.
