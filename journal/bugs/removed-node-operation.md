# The HTTP backup operation of a removed node counted as ended while it ran

- **Found by** a model reading the fix of the routes' ids. A client that got the final 409 for an import could write a key, and the import could then overwrite it.
- **Cause.** The other nodes took a node's absence from the topology for the end of its child process. A removed node keeps running, and may be cut off from the coordinators but not from the shards.
- **Fix.** The child holds a lease, `BackupLease`. Its node renews that every 5 s by a linearizable read of the topology, for 60 s from the start of the read. The child does nothing before its
  first lease, and enforces the deadline itself, so a paused node cannot extend it. The others wait 90 s from when they first see the removal.
- **Rejected.** Ending the child when its node learns of the removal misses a node that is cut off. Answering 503 for ever would leave the ids of a dead machine open.
- **Cost.** An operation ends with 409 if the coordinators have no quorum for 60 s. A child that is itself paused past its deadline can still write in the moment between its resumption and its exit.
- **Since 0.7.0** the command runs on a thread of the node, which the end of the lease interrupts. If that has no effect, [the node exits](command-outlasts-lease.md).
- **Tests.** `BackupLeaseTest`, `BackupOperationLogTest.removedNodeAnswersWithTheRecordedResponse`.
