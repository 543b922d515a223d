# A lagging coordinator leader logged a rollback that had not happened

**Found by** a model's simulator campaign, seed 9100264, before [the new guard](../decisions/rollback-guard.md) was released. The cluster rejected every later job, although no entry was lost.

**Cause.** The leader's disk stalled, so followers applied a change of placement first, and relayed the topology. A server's heartbeat then named a decision that the leader's applied state lacked.

**Fix.** `MarkRollback` names the decision, and is refused if the state holds it when the action is applied. It costs one refused entry. The model missed this because its leader applies at once.

**Test.** `MarkRollbackTest`.
