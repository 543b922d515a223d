# operator-6: a server that missed the replacement of all coordinators never rejoined

**Found by** a model testing the operator's procedures. The server had the current cluster file, and stayed down.

**Cause.** A server used the cluster file only until it had stored a topology.

**Fix.** It also sends its heartbeats to those coordinators of the file whose ids are above all in its topology. Ids only grow, so an old file makes it dial no replaced coordinator.

**Cost.** A server whose file lists a removed coordinator with the highest id keeps dialing it.

The finder's script now waits in its setup: [a sole coordinator](core-3.md) is not replaced beside a stopped server of single replicas. It passes with three coordinators.

**Test.** `CoordinatorLinksTest`.
