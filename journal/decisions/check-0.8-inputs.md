# Check of the fixes of addresses, inputs, windows and the ages of holds

A model that had not written them read f266e916, cfcf4484, 252a5124, e8720f11, 86a1e531, a93ad84b, 1d179062, e54cadca and 1f0fa5ea, and ran the cases below on processes.

## Finds

| Find | Since | State |
|---|---|---|
| typed-1: cfcf4484 gave a new test the name `OutdatedClusterFileTest`, and so overwrote the only test that [recovery-14](../bugs/recovery-14.md) names. | cfcf4484 | Restored, and it passes. The new test is `ClusterFileMissingNodesTest`. |
| [typed-2](../bugs/typed-2.md): a `start` that waited for the coordinators left the hold, and said that another start had released it. | After 0.7.0 | The initial hold is released. An operator's hold can still remain, with exit code 3 and a true reason. |
| `debian@a` is refused in a hosts file even under the header `host zone`. | cfcf4484 | Left. A host with the name of a login works as `HOST ZONE`. |
| After exit code 75, `user add` and `user rotate` say to repeat the id, which then exits 3 with `id_conflict`. | Not from these commits | Left. The first message names the file with the password, and the second a remedy. |

## What held

| Change | Cases |
|---|---|
| Addresses | The topology followed swapped ports, a drill from volumes on other ports beside its running original, and `recover --coordinators` on new ports. Beside 0.7.0, after a rollback and at version 8 it stayed, and it followed after `upgrade finalize`. With two files that disagreed, six step-downs caused one change. All rows were right. |
| Windows | A removal, a repair and a reshard ran in a closed window. A growth stopped when the window closed, and ended when it opened. An added server stayed empty while another was 82% full, and was filled once that disk had 3% free. |
| Ages of holds | From Java, 7,758 pairs of `stop` and plain `start` under 30 kills of the leader and 94 step-downs all released their hold. So did 9 from the command line around a kill or pause of the leader, and both kinds of hold after `local down` and `up`. 0.7.0 started on a log with the logged ages, and released the hold. |
| Inputs | Nine hosts files that 0.7.0 accepts: five work, three need the header, and one is the third find. Keys with spaces or quotes are exported, and a refused keys file leaves the earlier output. |
| Exit code 75 | 14 commands ran as an operator or admin while two of three coordinators were paused, and then twice more with the same id. Apart from the fourth find, each repetition exited 0. A monitor was refused each time. |
| Prune after a split | The case of [longrun-3](../bugs/longrun-3.md) passes. |

Only read: the S3 probe, the page, the null fields, the refusals of paths, longrun-1 and 1f0fa5ea. Not tried: proxies, `listen_host`, a clone of one node, skewed clocks, and exit code 75 of the recoveries and restores.

## Changed tests

| Test | Verdict |
|---|---|
| `OutdatedClusterFileTest` | Not justified: see typed-1. |
| `PlacementTimersTest.moveThatGetsNoRoomIsGivenUpForOneThatFits` | As strict. A closed window would now stop the move under test, so rules pin the chunks. The times and assertions are the same, and the first one still shows that the move waits. |
| `ReplicaMoveWindowTest`, `NodeConditionChecksTest` | Stricter: expected failures became assertions. |
| `S3EarlyRefusalTest` | Stricter: it demands the code, and exactly two requests. Both cases passed 100 repetitions on an overloaded machine. |
| `S3Stub` | Justified. It also stores a body that is not chunked, as the probe's is. |
| `WebPageDetailsTest`, `FakePageServer` | As strict. One exact text follows the page, and replies still have status 200 unless a test asks for 403. |
| `SelectorFieldsTest`, `alerts-test.yaml`, `SnapshotSafetyTest`, `IntactBackupTest`, `JobProgressTest` | Only new cases, and shared setup. |

`ClientStartupTest`, `WebPageDetailsTest` and `ExportFilesTest` passed twice on an overloaded machine. The first two showed no race on reading.
`BackupOutputKeyTest` and `LocalCommandAuditTest` now cover two [small faults](../bugs/small-faults.md) that had no test.
