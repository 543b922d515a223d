# unclosed-1: at cluster version 8, lost moves that were not closed left `health` OK

**Found by** a model [attacking the fix](../decisions/check-0.8-departures.md) of [mixed-1](mixed-1.md), in one run. A simulation that withholds the commit from a shard shows it every time.

**How it showed.** All servers started on disks from before a committed move, which the coordinators had not closed yet. `health` exited 0 while the donor served old rows, and `stop` only said "waiting for shards to apply committed moves".

**Cause.** The coordinators compare a shard's digest with the map only while it has no unclosed commit. At version 9 such a shard corrects itself, and the move closes. At version 8 it accepts the list and skips the commit, so the move never closes and the comparison never runs.

**Fix.** Below version 9, a shard also contradicts the map if it has accepted a list with a commit and does not report that move as applied. `health`, `status` and the draining stop then give the reason of mixed-1, with both ways out.
A shard that ceases to contradict gets a new list, because its latest disks lack the one that it has acknowledged.

**Test.** `UnfinalizedContradictionTest.stopAndHealthNameLostMovesThatAreNotClosed` follows both ways until a stop succeeds. Without the fix, its setup gave no problem in `health` and the old reason.

**Cost.** One more pass over a shard's copies for each list. As after mixed-1 and in 0.7.0, the shard serves its old rows until the operator acts, because refusing them would change how it applies a directive.
