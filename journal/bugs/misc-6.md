# misc-6: Concurrent reshards exceeded the limit of placement rules

**Found by** a model that tested the documented limits.

**How it showed.** There were 1,035 rules, and the limit is 1,024.

**Cause.** The limit was checked when a job began, and its rule is added when it commits. A range inside an older rule adds two.

**Fix.** Each active reshard and the new one reserve one rule, or two inside an older rule. A flag in the entry keeps the outcomes of older logs.

**Cost.** Near the limit a reshard can be rejected although it would have replaced rules.

**Test.** `JobActionsTest.concurrentReshardsStayWithinTheRuleLimit`.
