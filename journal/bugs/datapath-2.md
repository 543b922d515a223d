# datapath-2: two copies of the leader confirmed each other, and the last intact store was deleted

**Found by** a model that tested the fix of [known-1](known-1.md).

**How it showed.** The leader lacked 15 rows. One follower was rebuilt from it, and its comparison with the other follower began. That one met a damaged block, and was rebuilt from the leader within 2 s.
The comparison went on and ended equal, so the first follower deleted `discarded/`, the last copy of those rows. `health` exited 0.

**Cause.** The origins were checked only when a comparison's nodes were selected. A live member counts as present for 10 s while it is unusable, so the comparison outlasted the rebuild.
`new_replicas.pml` could not show it, because its comparison selects and reads in one step.

**Fix.** Each step needs answers of two origins. Otherwise a pass takes over, which has the copies archive their old stores.

**The same kind.** A second replacement of a node's stores deleted the first one's `discarded/`, although that still awaited its comparison. The later stores now go into a subdirectory, and both share one fate.

**Cost.** One pass after such a rebuild. A disk must have room for both generations, or both are deleted.

**Tests.** `SuccessiveRebuildsTest.comparisonWhoseIndependentReplicaIsRebuiltConfirmsNothing` and `ReplacedStoresTest.secondReplacementKeepsTheUncomparedStoresOfTheFirst`.
