# stalls-10: an `invalid` id succeeded later

**Found by** a model testing liveness, after an audit had found it by reading.

**How it showed.** `reshard --to 2 --id job` exited 2. After `shard add`, the identical command exited 0.

**Cause.** A shard or chunk that does not exist gave `invalid`, which is not recorded. The checker had been changed to excuse that.

**Fix.** Both refusals are `rejected`, and recorded. No other `invalid` outcome of a command depends on the state. The checker's excuse is removed.

**Rejected.** Changing the rule for all entries: a log of 0.5.0 can hold an invalid attempt and then a successful one with the same id, and its replay would lose the job. A flag in the action selects the rule.

**Cost.** The exit code is 3 instead of 2, and the corrected command needs a new id.

**Test.** `CommandActionsTest.jobForAnAbsentShardKeepsItsOutcomeOnceTheShardExists`, `ControlHistoryTest.rejectsAnotherOutcomeAfterInvalid`.
