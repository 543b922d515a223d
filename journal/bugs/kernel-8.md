# kernel-8: A restart of 6 s committed a paused removal, under a hold and in maintenance

**Found by** a model testing the core. After `stop`, `node remove s4`, `job pause` and `node maintenance s4`, a restart of s4 rebuilt all its replicas elsewhere and committed the job. `abort` was too late.

**Cause.** Every leaving server counted as lost after 1 s of silence, whatever its maintenance. A lost server's replicas move under a hold and without the check of zones, and its removal committed under a pause.

**Fix.** The 1 s applies only to a server that has not run steadily since before a command removed it, and never in maintenance. Any other leaving server has the repair timeout, and the deferral after a mass outage. From cluster version 9, a paused removal commits only once it is resumed, even if its server is lost and has no replica left.
Each coordinator already measures when a server last ran steadily, and the job logs when it began, so nothing new is logged.

**Rejected.** The report also allowed the 1 s while the job may run. A restart would then still waive the check of zones, and the wait for a named successor.

**Cost.** If a server dies after its removal began, a hold, a missing successor or the spread over zones delays its repair by the repair timeout, as for any other server.

**The same tester's lead.** `abort` of the id of a coordinator's removal answered "does not exist, and can no longer begin", while the removal went on. From version 9 it is rejected with the reason.

**Test.** `LeavingServerTest`. Its test of zones first passed without the fix too: among four servers there was no candidate in a wrong zone.
