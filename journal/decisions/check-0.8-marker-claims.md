# Check of the markers' claims and of refused directives

A model that wrote neither fix checked [resume-1](../bugs/resume-1.md) (57f261cde) and [seed-116002592](../bugs/seed-116002592.md) (1f85da976). Neither is worse than its bug.

| Find | Effect | New with the fix |
|---|---|---|
| [claim-1](../bugs/claim-1.md) | A delayed report makes a restored server's disk outdated, so shards can wait. | Yes |
| [claim-2](../bugs/claim-2.md) | A coordinator's volume that is put back a second time loses acknowledged commands. | No, by reading |

## What held on real processes

Each run had 3 coordinators and 3 servers. It restored the volumes, wrote rows, killed and started all nodes, and then restored the same snapshots again. All 150 rows were right at each step, no disk counted as outdated, and all markers were deleted. Each case ran once.

| Snapshots taken by | Restored by | Late nodes |
|---|---|---|
| 0.8.0 at cluster version 9 | 0.8.0 | None |
| The same | 0.8.0 | A coordinator and a server |
| 0.8.0 at cluster version 8 | 0.8.0 | None |
| 0.7.0 | 0.8.0 | A server |
| 0.7.0 | A mixed cluster | A server |

A finalization between the restore and the late server's start is untested, because `upgrade finalize` exited 3 while that server was down.

## Refused directives, by reading only

- A directive must still be above the applied fence, both at its proposal and when it is applied, and neither check has changed. So the shard accepts nothing that a newly elected leader of 0.7.0 would refuse.
- A deposed leader's directive can now follow a refused one of a later term. The refused one raised no fence, and no report names it, so no coordinator has relied on it.
- The entries and their application are unchanged, so the fix needs no cluster version.

## Tests and races

| Change | Verdict |
|---|---|
| `volumeThatComesBackAgainBeforeItsMarkersDeletionIsLoggedLosesNoWrite` asserts directly | Justified. The steps and the assertion are the same. |
| `powerCutAfterAClaimLeavesTheDiskRestored`, `RefusedDirectiveTest` | New, and on simulated time, so the machine's load cannot fail them. They passed. |
| `canRestoreAgain` allows any step in the new history | Stricter than before. |
| `release-precedes-claim` replaces `marker-awaits-late-node` | Justified. The old race only prolonged the interval that the claim closes. The model was read, and not run. |
| `ClaimMarker`, `LogClaim` and `ReceiveVerdict` | They have no report in flight, which hides claim-1. |
