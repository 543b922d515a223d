# replicas-5: a repair waits without end for a successor that is short of space

**Found by** a model testing replicas.

**How it shows.** A server dies. After the repair has chosen its successor, another file leaves too little space there. 15 repair timeouts later the shard still had two replicas and no commit witnesses, beside an empty server.

**Cause.** Room is checked only when a successor is chosen. `ReplicaMoveSupervisor.judgeChange` continues every change whose source is lost, and `ReplicaPlanner.replaceReplica` replaces a target only if it is lost or leaving. `ServerHeartbeats.isStalled` reports a disk only below about 1 MiB, and the rebuild pauses earlier.

**Fix.** A learner that has waited for disk space for one repair timeout counts as lost for its shard, as an unreachable one does. The planner then takes another server with room, or keeps this one if there is none.
The timer is a logged record, so it runs across changes of the leader. An optional move to such a learner is cancelled by the existing rule.

**Tests.** `RepairSpaceTest.repairLeavesASuccessorThatRunsShortOfSpace`, also with a new leader every 3 s, and `repairEndsOnItsSuccessorIfOnlyThatGetsSpace`.

**Cost.** What the first successor had received is copied again. If both successors are short of space, the repair alternates between them once for each timeout.
