# known-9: a voter that was replaced while down deletes its rows uncompared

**Found by** a model that turned the project's recorded faults into tests.

**Open.**

**How it shows.** One replica lacks a row. A second is down and is replaced, and the new replica copies the first. The third fails before the comparison that follows. The second then returns with the row, and deletes its replica.

**Cause.** [A repair does not wait](../decisions/learner-comparison.md#rules) for a comparison, and a server deletes a replica that it no longer hosts without asking whether its successor has been compared.

**Proposed fix.** Keep such a replica's rows in `discarded/` until the shard reports an independent replica, as a [rebuild in place](known-1.md) does. That needs a message to a server outside the group, and a rule for a
removed server, whose data is promised to be gone a minute after its removal.

The report's second part, a peer's damage during a rebuild on a full disk, is the limit that [old-offer](old-offer.md) and known-1 state. It has no test here.

**Way out.** If another replica has failed meanwhile, copy the data directory of the replaced server before you start it.

**Test.** `LearnerComparisonTest.voterThatWasDownAtThePromotionKeepsItsRowsUntilAComparison`, expected to fail: the voter starts with all 64 rows, and has none 60 s later, saved or not.
