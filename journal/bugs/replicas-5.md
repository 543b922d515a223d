# replicas-5: a repair waits without end for a successor that is short of space

**Open.**

**Found by** a model testing replicas.

**How it shows.** A server dies. After the repair has chosen its successor, another file leaves too little space there. 15 repair timeouts later the shard still had two replicas and no commit witnesses, beside an empty server.

**Cause.** Room is checked only when a successor is chosen. `ReplicaMoveSupervisor.judgeChange` continues every change whose source is lost, and `ReplicaPlanner.replaceReplica` replaces a target only if it is lost or leaving. `ServerHeartbeats.isStalled` reports a disk only below about 1 MiB, and the rebuild pauses earlier.

**Proposed fix,** not tried. Replace a learner that has been short of space for one repair timeout, if another server has room.

**Test.** `RepairSpaceTest.repairLeavesASuccessorThatRunsShortOfSpace`, expected to fail.

**Way out.** Free space on the successor, which `status` names. The test checks that.
