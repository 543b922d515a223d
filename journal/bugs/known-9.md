# known-9: a voter that was replaced while down deleted its rows uncompared

**Found by** a model that turned the project's recorded faults into tests.

**How it showed.** One replica lacked a row. A second was down and was replaced, and the new replica copied the first. The third failed before the comparison that follows. The second then returned with the row, and deleted its replica.

**Cause.** [A repair does not wait](../decisions/learner-comparison.md#rules) for a comparison, and a server deleted a replica that it no longer hosts without asking whether its successor had been compared.

**Fix.** From cluster version 9, `FormerReplicas` links such a replica's files into `discarded/`, before it stores the topology that removes it. It asks the shard once a second, and the leader answers when all voters are usable and compared.
A pass of copies of one replica also makes them count as compared, and it can end while the server is down. So the shard counts such steps in its replicated state. If the count has changed, the directory becomes `damaged-TIME/`, as in [known-1](known-1.md).
A replica that has seen its own comparison with its successors end keeps nothing, so an ordinary replica move costs no more than before.

| Other option, by reasoning | Why not |
|---|---|
| Keep the rows of every removed replica | `discarded/` is deleted as a whole, and a server in a rebalancing always has some uncompared replica. |
| Let the coordinators give the verdict | They learn the voters' origins and the scrub's state in two messages, and a stale one would release the last copy. |
| Keep the replica running | It would campaign in a group that has removed it. |

**Cost.** One flush and one checkpoint for each such replica, whose space is freed later. A server that returns after two voters of one of its shards were replaced together leaves a `damaged-TIME/`, even if no row was wrong.
A removed server that the shard's leader cannot answer keeps `discarded/`; its data directory has to be wiped anyway.

**Limits.** The rows are kept, and not served: that is the remainder of known-1. A nearly full disk keeps none, and nor does a shard of two replicas. If the server's own stores are replaced meanwhile, it forgets which verdicts it awaits.
The report's second part, a peer's damage during a rebuild on a full disk, is the limit that [old-offer](old-offer.md) states.

**Tests.** `LearnerComparisonTest.voterThatWasDownAtThePromotionKeepsItsRowsUntilAComparison` and its two `formerVoter` tests fail without the fix. In the model, the races `uncompared-deletion` and `copies-release-row`.
