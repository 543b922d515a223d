# Check of three fixes of recoveries and holds

A model that had not written them attacked 6abf038a ([arrivals-4](../bugs/arrivals-4.md)), 2fa789ae ([mixed-1](../bugs/mixed-1.md)) and d82dcd79 ([typed-2](../bugs/typed-2.md)) on real processes. The machine was overloaded, so no time was judged.

## Finds

| Id | What | New | State |
|---|---|---|---|
| [quorum-1](../bugs/quorum-1.md) | An outdated shard served stale rows if the recipient died just after its first claim. | With 6abf038a | Fixed |

## What held

| Fix | Run | Result |
|---|---|---|
| arrivals-4 | Three shards have 70 departures each. The coordinators are emptied and later rolled back. | All 3,000 rows were right before and after each recovery. |
| arrivals-4 | Then the coordinators and both ends of two moves lose them, so that only the middle shard's departure shows them. | The range was refused, and the recovery exited 3 naming it. It succeeded with every row once both latest disks were back. With `--accept-data-loss` the range stayed refused. |
| mixed-1 | A cluster of the real 0.7.0 is upgraded but not finalized, and all its servers start on disks from before a move. | `stop`, `status` and `health` named both ways out. The latest disks gave every row back. After `start --all` and `upgrade finalize` a stop succeeded, and the range was refused. |
| typed-2 | A plain start, a second one, `--all` and `--hold default` wait for the first formation, and are paused until two later stops exist. Also against nodes of 0.7.0. | The first released only the initial hold, and the others exited 3. Both later holds stayed, and repetitions with the same ids changed nothing. |

## Not fixed

- [quorum-2](../bugs/quorum-2.md), fixed later, also in 0.7.0: under a leader change every 3 s, `recover --coordinators` of rolled-back coordinators exited 75 after 30 s, in 2 of 2 runs. With one leader it succeeded.
  Servers report each leader of the last 3 s, and `Survey` takes the predecessor for another group's, which it advises to stop. It could except the leaders that its own replica has followed.
- [unclosed-1](../bugs/unclosed-1.md), fixed later, seen once: if the shards have also lost moves that are not closed yet, the stop names only those moves, and `health` exits 0 at cluster version 8 while they serve old rows. The same steps ended that wait.
- arrivals-4, by reading: a leader asks 64 shards in a tick, and the fix adds up to one more round. So a recovery of thousands of shards needs a term that is up to twice as long.

## Tests

| Test | Verdict |
|---|---|
| `LostNodesScript` | As strict. It gains a constructor, and the old one behaves as before. |
| `HoldActionsTest` | As strict. Only the class of a constant has changed. |
| `ObservedHoldsTest` | Stricter: two more tests. |
| `DepartureFilterTest`, `UnfinalizedContradictionTest`, both added | No race: one is pure, and the other runs on simulated time with a fixed seed. No test used the filter through `ClaimMonitor`, which hid quorum-1. |

None of the three commits adds a process test.
