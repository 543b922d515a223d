# coordinator-7: One failed `step-down` had 16 audit records, all `ok`

**Found by** a model that tested the coordinator.

**How it showed.** With a second coordinator that was added but not started, `step-down` exited 75, and each attempt left a record.

**Cause.** The leader logged the record before the handover, under an id of the attempt.

**Fix.** A coordinator that holds the request logs the record through the new leader, once it sees one, and replies after that. The id is made of the old term and the caller, so attempts share a record.

**Cost.** The reply takes one more commit. If the record is not logged within the request's timeout, the reply still says that the leader changed, since a retry would cause another election.

**Test.** `RequestRouterTest.stepDownWithoutASuccessorIsNotAudited` and `attemptsOfOneStepDownShareAnAuditRecord`.
