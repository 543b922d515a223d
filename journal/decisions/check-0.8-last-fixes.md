# The check of the last fixes

A model that had not written them attacked thirteen fixes on real processes, and found [closing-11](../bugs/closing-11.md), [closing-12](../bugs/closing-12.md), and a remainder of [sequel-4](../bugs/sequel-4.md). The fixes of those two were not attacked again.

These held, in one run each: lineage-1 with 24,000 rows; `start --all` across a failover with a skewed clock; one backup restored twice; empty job markers with 0.7.0's servers and command line; a coordinator's restart during a replica's stall in a backup;
four kinds of corrupt manifest; writes of 900 KB after a hold; and a restore's id after its commit. Of repository-2, sequel-2 and lineage-3 only the finders' scripts ran.

No changed test is weaker. It read those of these fixes, `TestPeer`, and the lines that `BulkLoadTest` and `RepositoryJobTest` have lost since 0.7.0.
