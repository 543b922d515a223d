# Check of the fixes of full disks, unclosed moves and recovery under elections

A model that wrote none of these changes tried them on real processes, on an overloaded machine. It found no fault in them, and one older bug, [capacity-2](../bugs/capacity-2.md).

| Fix | What was tried | Result |
|---|---|---|
| [unclosed-1](../bugs/unclosed-1.md) | Three runs at cluster version 8, with upgraded coordinators and some or all servers on the real 0.7.0. They had 535 reshards, 272 stops, 34 step-downs, 45 pauses and 18 kills, under writes. | None of 2,860 replies of `health` or `status`, and no reply to a stop, named lost moves. Every job committed, and every row was right. |
| [seed-114014207](../bugs/seed-114014207.md) | One of three disks is filled, and most rows are then deleted. | The space came back in 8 of 9 runs, in 7 of them by rebuilds. The other run had passed the new condition, and is capacity-2. By reading, the condition adds up to a flush interval of 15 s while both other replicas are healthy. |
| [fleet-4](../bugs/fleet-4.md) | A `node remove` beside 111 stops, a kill of all servers, and a scrub. | All 33,078 rows were right, and no link remained. No file was deleted during an ingestion, so the new branch did not run. By reading, it deletes only the names that `createLinks` has just deleted and made again, before RocksDB sees them. |
| 80ce19002 | A full server whose first 20 chunks are pinned by 20 rules. | It shed 4 chunks, and every row was right. |
| [quorum-2](../bugs/quorum-2.md) | A recovery under a step-down every 1.5 s. A clone of the coordinators on old disks and other ports, beside the live group. | The recovery exited 0. The clones stopped by themselves as duplicates, before any survey, and the live group lost no row. |
| [resume-2](../bugs/resume-2.md) | A power cut that one of three servers does not survive. | `status` named `recover --trust-disks`, which ended the outage. |

Not tried: a full disk beside a peer's rebuild or in a mixed cluster, and a clone that a partition hides from the live group.

## Tests

| Test | Verdict |
|---|---|
| `ModelCommandTest` | Justified. An exact count is stricter than a minimum, and the other searches keep theirs. |
| `ColdStartStatusTest` | Stricter: the same assertion must now hold. |
| `UnfinalizedContradictionTest`, `DigestMachine` | Only additions. |
| `CancelledIngestionTest` | The only added test with threads. Its assertions hold whichever thread reads the range first. It passed 4 of 4 runs. |

The search `deferred-correction` is not vacuous: both of its races give the expected traces, of 3 and 4 steps. But it shows only that the rule of the wait is consistent, for one move between two shards.
Reports arrive at once in it, and no third shard exists, so it cannot show [departures-1](../bugs/departures-1.md). It has no goal either, so it does not show that a correction is ever reached.
