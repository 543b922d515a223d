# reports-7: peers kept dialing the old address of an edited `host`

**Found by** a model, on real processes.

**How it showed.** Every node accepted the edited file, and no group elected a leader.

**Cause.** A node bound the file's address, but the stored topology replaced the file's addresses of its peers.

**Fix.** In `AddressBook`, the file's address wins for each node whose id and name it lists.

**Tests.** `DeliveryTest.addressInTheClusterFileOverridesTheStoredOne`. A first test, with one coordinator and one server as processes, also passed without the fix.

**Rejected.** Refusing the file. A cluster whose machines have new addresses has no quorum for `node replace`, so it could never start again.

**Cost.** A wrong address in one process's file is no longer corrected by the topology. Placement still uses the host and zone with which a node joined.
