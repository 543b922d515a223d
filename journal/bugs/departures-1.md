# departures-1: an outdated shard serves stale rows if the evidence was in a discarded first inventory

Open. **Found by** a model that read the fix of [quorum-1](quorum-1.md), and confirmed by a test of `ClaimMonitor`.

**How it shows.** A range has moved from shard 0 through shards 1 and 2 to shard 3. Shard 0 and the coordinators start on disks from before that, and shard 3 is down. Shard 2 has departures of more than 64 ranges to shards that have not answered,
and it fails between its first and second inventory of a term, which are 500 ms or more apart. Shard 0 is then not suspended until shard 2 or 3 answers, or the coordinators elect a leader.

**Cause.** `DepartureFilter` drops the departure from 1 to 2, which shard 2 has applied. The departure from 2 to 3 replaces that evidence, but a large first inventory counts without its departures.

**Not fixed.** These options were only reasoned through:

| Option | Why not |
|---|---|
| Keep the departures to a shard until its second inventory | About half of all past moves would be in the heap during the second round, which is [arrivals-4](arrivals-4.md) again. |
| Keep first inventories up to a total size, or only their latest departures | The case becomes rarer, but remains. |
| Keep only the latest departure of each chunk over all shards | It is bounded and complete, but changes the input of `ChunkClaims`, which was too much just before the release. |

**Test.** `ClaimMonitorTest.recipientThatAnswersOnlyOnceAndHasPassedTheChunkOnOutdatesTheFormerOwner` is expected to fail after one inventory, and passes after the second.
