# week-1: Added servers that had not started deferred a real repair for an hour

**Found by** two models, one growing a cluster as the manual says (also reported as field-12). Three added servers counted as a mass outage, which fired a critical alert. An old server that died within a minute of them was not repaired.

**Cause.** `MassOutages` counted every silent member, and silence counts from `node add`.

**Fix.** Only servers that hold a replica count. "Has ever sent a heartbeat" was rejected, because a restarted coordinator does not know that. The shards are visited only when enough servers are silent.

**Test.** `MassOutageTest.addedServersThatHaveNotStartedDeferNoRepair`.
