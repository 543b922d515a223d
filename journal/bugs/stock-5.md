# stock-5: a shard without a quorum was reported as serving again

**Found by** a model testing the status page. With both followers paused, `status` showed the shard as unavailable, then as serving for up to a second, in 2 of 3 rounds.

**Cause.** A new leader's first report precedes its first heartbeat, so a report without group health counted as proof of a quorum. But a report is valid for 2.5 s and the health for 2 s, so the same held after a resignation.

**Fix.** The report counts only if its term is above that of the last health, even an expired one.

**Cost.** If terms repeat after `recover --trust-disks`, the shard shows as unavailable until its leader's first heartbeat, at most 0.5 s later.

**Test.** `CoordinatorFaultsTest.reportThatOutlastsTheHealthOfItsTermProvesNoQuorum`.
