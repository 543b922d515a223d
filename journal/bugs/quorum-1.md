# quorum-1: an outdated shard served stale rows if the recipient died just after its first claim

**Found by** a model [attacking the fix](../decisions/check-0.8-departures.md) of [arrivals-4](arrivals-4.md), which had caused it.

**How it showed.** A range moved from shard 0 through shard 1 to shard 2. Shard 0 and the coordinators then started on disks from before both moves. Shard 2 had 70 departures to a shard that was down,
and was killed 300 ms after an election of the coordinators. Shard 0 still served 3 of 3 stale rows after 15 s, in 2 of 2 runs. If shard 2 was killed before the election, the reads were refused.

**Cause.** `DepartureFilter` records the map version of a large first inventory, and `ClaimMonitor` discarded that inventory. From then on the filter dropped every departure to that shard as applied, although no kept claim covered it.
Even a shard that answered again counted 500 ms later than before. `MapRebuilder` is not affected, because it decides nothing until it has every inventory.

**Fix.** `ClaimMonitor` keeps such an inventory without its departures, and still requests it again. Fewer claims never make a current shard seem outdated.

| Rejected | Why |
|---|---|
| Forget the map version if no second inventory arrives in 10 s | One round of requests to 16,384 shards takes longer, so their inventories would always count as first ones. |

**Test.** `ClaimMonitorTest.recipientThatAnswersOnlyOnceOutdatesTheFormerOwner` fails without the fix.

**Cost.** None: the leader keeps those chunks from the second inventory anyway.

**Follow-up.** The evidence was [still lost](departures-1.md) if shard 2 died in that interval after passing the range on to a further shard, which was down too.
