# Check of the fixes of rows-2, arrivals-5 and departures-1

A model that had not written these fixes read them, and ran the first two on real processes. The machine was overloaded, and no shard exceeded about 30 MiB. No fix needs a revert.

## Finds

| Id | New with a fix | Effect |
|---|---|---|
| [staged-1](../bugs/staged-1.md) | Yes, that of rows-2 | `health` flaps while other moves commit beside a long reshard. |
| [staged-2](../bugs/staged-2.md) | No, 0.7.0 has it too | No move begins after all servers have started on old disks. |

## What held

Each case ran once, and all but the restore and the start on old disks had a writer that checked its reads. A final export had the expected rows; it was not taken after the start on old disks, and timed out with the script after the removal of three servers.

| Fix | Case | Result |
|---|---|---|
| rows-2 | `node remove` of two and of three servers during a throttled reshard | The job committed, and `health` then failed for 1 and 4 s. Before the fix it did not fail with two. |
| rows-2 | A repair during a drain, and an emptied server during an import | The jobs ended. |
| rows-2 | A repair during a restore | It ended once its throttle was lifted. A first run, which kept the throttle, was cut off by the script's timeout. |
| rows-2 | A removal during a reshard beside 0.7.0, then a rollback, an upgrade and its finalization | The job committed. |
| arrivals-5 | About 80 reshards with kills, pauses and elections, partly beside 0.7.0 and across the finalization, and a `recover --coordinators` | No shard began an ownership check. |
| arrivals-5 | All servers start on disks from before a range left and returned | The range was refused and named, and its rows were saved. |

After the cases of rows-2 no range was undecided, and no replaced rows were kept. The next backup was incremental; that of the restored cluster was not taken.

In the last case one more check followed a restart of the coordinator. By reading, a new leader's first list resets `missed_arrival_version` in the fence, so a shard whose check changed nothing repeats it in each term until its next commit.

Not run: `node replace`, a rebuild after a long absence, two followers that are rebuilt from one leader, which makes the next backup full, and departures-1. The searches of the models were not repeated.

## Changed tests and models

| Test | Verdict |
|---|---|
| `UncomparedRowsTest.stagedRowThatTheSourceOfARebuildLacksSurvivesTheScrub` | Stricter: it asserts what was an expected failure, also after a restart, and that the right replica keeps the row. `rebuildRecipient` waits for the same two conditions in turn. |
| `confirmation.pml` | As strict: every new guard is true without `isStaged`, and `stagedOrigins` is then all 0. `CompareOwnedRows` needs no second origin, which only adds behaviours. It has one copy, so it cannot show staged-1. |
| `ReturnedRangeTest`, `ClaimMonitorTest` | Stricter: an expected failure became the same assertion. |
| `outdated_rows.pml` | As strict: `isChecked` only adds a path on which the owner keeps its rows. |

The added tests are deterministic, and start no process.
