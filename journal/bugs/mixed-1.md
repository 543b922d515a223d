# mixed-1: no message names the way out of a stop that waits at cluster version 8

**Found by** a model that tested recoveries, with both shards of a move on disks from before it, and the upgrade not finalized.

**How it showed.** `stop` exited 75, "waiting for shard 0, which has lost moves, to correct its chunks by the coordinators' map". That never happened, and `recover --trust-disks` exited 3.

**Cause.** The coordinators notice the contradiction at any version. But a shard corrects itself only from cluster version 9, because that changes how it applies a directive.

**Fix.** Below version 9, the reasons of `stop`, `status` and `health` go on: start the replicas on their latest disks, or release all holds and run `upgrade finalize`.
Naming only the finalization would have been wrong: the stop that waits has placed its hold, and a hold refuses `upgrade finalize`.

**Test.** `UnfinalizedContradictionTest` checks both reasons, and follows the second way until a stop succeeds. It fails without the fix.

**Cost.** None. The stop still waits, because the chunks do have two owners or none.
