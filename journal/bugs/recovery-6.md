# recovery-6: After a change of addresses, `node can-restart --host` approves an outage

**Open.** Its test is expected to fail.

**Found by** a model testing recovery. One server's `host` was changed to that of another in the cluster file, and all nodes restarted. The check counted one node there and exited 0. After the shutdown of both, 300 of 300 rows were unavailable. `/metrics/targets` listed the former address. [connectors-8](connectors-8.md) has the same cause.

**Cause.** Only `AddressBook` applies the cluster file's addresses, and the topology keeps those of the join. `HealthQueries` and `MetricsHandler` read the topology. So do `node maintenance --host` and the port check of `node add`.

**Proposed fix.** Let each node report its configured address in its heartbeat, and log a change in the topology.

**Test.** `NodeConditionChecksTest.restartCheckOfAHostIncludesAServerThatHasMovedThere`.
