# arrivals-4: the heap of a recovery grows with all past moves

**Found by** a model [measuring the fixes of ownership recovery](../decisions/check-0.8-claims.md): 150 bytes for each past move on a rolled-back or recovering leader. 0.7.0 has no such growth.

**Cause.** The leader kept every shard's departures. The chunk count does not bound them, because a chunk leaves one on each shard that has owned it.
The bound was the shard count times 65,536, which is 262 million for 4,000 shards. 1.8 million chunks reach the 12 million that fill the default heap after about seven moves each.

**Fix.** `ChunkClaims` uses only the departures above their recipient's map version, so `DepartureFilter` drops the others on arrival. A first inventory with more than 64 ranges whose recipients have not answered yet
is requested again, and until then counts with [only the latest departure of each chunk](departures-1.md). If a shard's version falls, all are requested again. The leader thus keeps 64 ranges for each shard, and the commits that a recipient lacks.

| Rejected | Why |
|---|---|
| Keep the inventories serialized | It gains a factor of five, and is no bound. |
| Lower the limit for each shard | It drops evidence, which can give a wrong owner. |

**Test.** `DepartureFilterTest` counts the kept departures. The simulator's recovery tests have few hints, so they were also run once with a limit of 0. The heap was not measured again.

**Cost.** A shard with many hints sends its inventory twice, at least 500 ms apart.

**Limit.** Before the recovery, a rolled-back leader also keeps all departures to shards that do not answer, because those are evidence. Inventories in transit are not filtered.
