# departures-1: an outdated shard served stale rows if the evidence was in a discarded first inventory

**Found by** a model that read the fix of [quorum-1](quorum-1.md), and confirmed by a test of `ClaimMonitor`.

**How it showed.** A range has moved from shard 0 through shards 1 and 2 to shard 3. Shard 0 and the coordinators start on disks from before that, and shard 3 is down. Shard 2 has departures of more than 64 ranges to shards that have not answered,
and it fails between its first and second inventory of a term, which are 500 ms or more apart. Shard 0 was then not suspended until shard 2 or 3 answered, or the coordinators elected a leader.

**Cause.** `DepartureFilter` drops the departure from 1 to 2, which shard 2 has applied. The departure from 2 to 3 replaces that evidence, but a large first inventory counted without its departures.

**Fix.** `LatestDepartures` keeps the latest departure of each chunk over all such inventories, and adds them to the claims for each comparison. They are a subset of what the second inventories would bring, so no message, entry or rule of `ChunkClaims` changes.

| Rejected | Why |
|---|---|
| Keep the departures to a shard until its second inventory | About half of all past moves would be in the heap during the second round, which is [arrivals-4](arrivals-4.md) again. |
| Keep first inventories up to a total size | The case becomes rarer, but remains. |
| Primitive arrays by chunk, which were written first | 20 bytes for each chunk and a copy of them are 670 MB for 2^24 chunks, even after only 65 moves. |

**Test.** `ClaimMonitorTest.recipientThatAnswersOnlyOnceAndHasPassedTheChunkOnOutdatesTheFormerOwner`, which was an expected failure. `LatestDeparturesTest` shows that a chunk keeps one departure after 100 moves. The case was not run on real processes.

**Cost,** counted and not measured. Until each of those shards has answered twice, a rolled-back leader keeps 4 bytes for each chunk, and 40 for each commit that is the latest of some chunk.
A comparison copies the array, and builds at most one departure for each chunk whose recipient has not answered yet. None of that grows with the number of moves of a chunk.
