# Check of the map versions in reports

A model that had not written them checked d0b5a97c ([arrivals-5](../bugs/arrivals-5.md)), 9393e3da ([departures-1](../bugs/departures-1.md)) and 41cfe0d2 ([probes-1](../bugs/probes-1.md)).
The main question was whether ordinary faults begin an ownership check. None did. The machine was overloaded, so no real time was judged.

## Finds

| Id | What | New | State |
|---|---|---|---|
| [version-1](../bugs/version-1.md) | After a start on old disks, a check that changes no chunk is repeated after each election of the coordinators. | With d0b5a97c | Open; it only costs time |

## What held

The simulator ran with a copy of two classes that printed each check begun by a list, and each list caused by a report's map version. No check began, so the earlier commit was not run for comparison.

| Where | Run | Result |
|---|---|---|
| Simulator | 345 seeds from 20,001 and from 21,001, with 12,584 moves. 132 of them put old disks back. | All passed, without a check or such a list. |
| Simulator | 65 runs of 120 reshards beside step-downs, power cuts and stops. 1% of the messages were lost, 10% duplicated and 15% reordered by up to 650 ms. | No check, failed stop or lost write. Two reports cost a list. |
| Processes | 93 reshards beside kills, a pause and step-downs, of which 35 preceded the finalization of an upgrade from the real 0.7.0. | No check, and every row was right. |
| Processes | 124 reshards beside such faults, `recover --coordinators` of empty coordinators at about 680 map versions, and 43 more reshards. | The same. |
| Processes | Reshards and step-downs around `restore --volumes`, a restore of a backup and an import. | No check. `stop`, `start` and `health` exited 0 after each, and every row was right. |
| Processes | A range leaves and returns, and all servers start on disks from before that. | The range was refused and its rows were saved. A later reshard began no further check. |

departures-1 and probes-1 were only read, apart from their tests, and nothing was found. `LatestDepartures` runs only under a rolled-back leader, so it costs ordinary use nothing.

## Tests

| Test | Verdict |
|---|---|
| `ReturnedRangeTest` | Stricter: an expected failure has become an assertion. The added case has no election, which hid version-1. |
| `ClaimMonitorTest` | Stricter in the same way. |
| `RepeatedCommandsTest`, `CommandScenarios` | Stricter: they no longer replace a job that has failed on a silent server. They were read, and not run. |
| `outdated_rows.pml` | Stricter: with surviving coordinators the owner is no longer corrected unconditionally. It has no fence and no lists in flight, so it cannot show a needless or repeated check. It was read, and not run. |
| `LatestDeparturesTest`, `SilentServersTest`, both added | No race: one is pure, and the other runs on simulated time with a fixed seed. |

None of the three commits adds a process test.
