# Damaged stores were deleted on an offer that was up to 15 s old

**Found by** a model reading the manual. A node deletes its damaged stores once peers have offered verified snapshots of all its groups. Offers counted for 15 s. A peer that met damage after its offer,
while the node waited for another group or peer, still counted, so the node could delete the last copy of rows that were readable only there. A peer's damage during the rebuild had the same effect.

**Fix,** in two parts.

1. When the offers first suffice, the node expires them all and asks again. It goes on only if the second round ends within 1.5 s. That limit doubles after each round, up to 15 s, so slow peers cannot block the repair for good.
2. The stores then move to `discarded/`, and stay until every replica is rebuilt. They are deleted at once if the free space is less than twice their size, and later if it falls below 2.5 reserves.

| Other option, by reasoning | Why not |
|---|---|
| Only keep the stores | A disk that is 80% full, as planned for, cannot hold two copies. |
| Keep them as `damaged/` until the end | The server counts as lost while that exists, and exits at a second corruption. |
| A refusal withdraws the peer's offer | A peer also refuses while it is busy with other snapshots, and a dead link sends no refusal. |

**Limits.** The node never goes back to `discarded/` by itself; an operator can. On a full disk a peer's damage during the rebuild still leaves one copy fewer.

**Tests.** `KeptStoresTest.offerOfAPeerThatIsDamagedSinceDoesNotReleaseTheStores` and `discardedStoresStayUntilTheRebuildHasEnded`; `ReplacedStoresTest.discardedStoresOutlastRestartsUntilTheirDeletion`.
