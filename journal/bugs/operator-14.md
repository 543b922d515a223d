# operator-14: `shard add` used servers in maintenance

**Found by** a model testing the operator's procedures, with two of four servers in maintenance.

**Cause.** With too few fit servers, `CapacityCheck.listUnfitFounders` excluded only the dead ones.

**Fix.** It always excludes servers in maintenance.

**Cost.** `shard add` gets a retryable refusal until enough servers are outside maintenance.

**Test.** `MaintenanceTest.shardIsNotAddedWhileTooFewServersAreOutsideMaintenance`.
