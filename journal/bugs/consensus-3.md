# consensus-3: One block of the lowest shard cost the whole store

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** A server moved its intact log and all its replicas to `damaged/`.

**Cause.** The scan for the groups' checkpoints made RocksDB open the next file of a level, and any damage before the start's end counted as the whole store's.

**Fix.** The checkpoints of logged groups are point reads. The scan only finds those of removed groups, and may fail.

**Cost.** None.

**Tests.** `KeptStoresTest.damageThatOnlyAScanOfTheCheckpointsMeetsDoesNotStopTheStart`.
