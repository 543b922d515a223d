# arrivals-3: `salvage` puts a recipient's current rows into `FILE.outdated`

**Found by** a model [attacking the fix](../decisions/check-0.8-claims.md) of [salvage-dispute-1](salvage-dispute-1.md), in 2 of 2 runs on real processes. 0.7.0 does not do it.

**How it shows.** The coordinator and a donor start on disks from before a move, while the recipient is down. Other chunks of the donor move, and then the recipient returns.
Its salvage called all 103 moved rows "older", and left them out of its file. Only the donor's stale values were in the files that the manual says to import.

**Cause.** `LaterClaims` compared the map versions of whole shards. The later moves had raised the donor's above the recipient's.

**Fix.** A page names the version at which its extent arrived, and a claim outdates only an extent that arrived earlier. For a server of 0.7.0, the shard's version is still used.

**Test.** `SalvageTest.claimOutdatesOnlyAnExtentThatArrivedEarlier`.

**Limit.** Only shards with a higher map version are read, because each extent takes a request. So in this case the donor's file has the range too, as in 0.7.0, and the warning says so. `recover --coordinators` does choose the recipient.
