# A check of the founders, the replaced voters and the cutover limit

A model that had not written them read nine changes, and attacked them on real processes: 8b8de325 (seed-399, relay-1), 296b927b (known-9), a6d000a5 (known-14), ffb5b54b (known-26), fa0eab36 (a wrong leader),
da1394f8 (`verify DIR`), 1d775f80 (cutover-1), d002e9d7 (lost cuts) and 32125760 (takeover-1). The machine was heavily overloaded. Each case ran once, unless a count is given.

It found one bug, which is fixed: [a restart deleted a replaced voter's uncompared rows](../bugs/voters-1.md).

## What held

| Case | Result |
|---|---|
| A founder is down during `recover --coordinators`, and returns beside an emptied coordinator | A leader, with the stop, in 3 of 3 runs. All then restarted as 0.7.0. |
| The same with a real 0.7.0 as the absent founder, or as the recovery's leader | No leader until `recover --trust-disks`, as the compatibility note says. The stop was kept. |
| Two listed disks from before the history, while the only coordinator with the stop is down | No leader until it returned. |
| A founder is put back on its listed disk, and killed just after it has joined, 6 times | It caught up, and the stop was kept. No kill fell inside the log's reset. |
| `node remove --wait` of running servers, one by one and two at once | No `discarded/`, and no file with a row. |
| A server with 120 replicas returns in the middle of its repair | It kept 88, and deleted them within about 20 s. `health` passed, and the next backup was an increment. |
| Four emptied disks, one after the other | Increments, and no `discarded/` or `damaged-TIME/`. |
| Two emptied disks in quick succession, and a backup at once | Two of six shards uploaded all rows. The export of the backup after that equalled the cluster's. |
| 290 s of deletes, with 53 scrub requests, 82 reshards, 10 kills and 15 pauses | No differing delete records. 18 increments, whose export equalled the cluster's. 23,031 `GETDEL`s and the counters beside them were right. |
| Two servers, or all nodes, are killed after their cuts were saved | No new cut. |
| Two replicas are killed during `backup --output` | The command wrote the markers, and it and `verify DIR` exited 3. |
| A recipient's disks hang for over a minute, or it is cut off from its donor for 5 minutes | The reshard waited. After the hang it committed. |
| Disks that hang repeatedly, with a leader change every 3 s | The reshard committed in 3 of 3 runs. |
| The scripts of relay-1 and takeover-1 | They passed. |

Not tried on processes: a wrong leader, a shard with millions of delete records, a retry that outlasts the expiry of its value, and frequent stops beside a slow cutover.

## Observations

- **The cutover limit does not take a hung disk for a fault.** The recipient's disks were made to hang before each attempt, and were released after its timeout. The eleventh timeout aborted the job, with an unchanged map, and the advice to lower the load.
  The manual allows that. One long hang costs only two attempts, because the shard then counts as unresponsive.
- **A listed founder also joins the history through a server.** If both other coordinators have lost their disks, its log of one entry then makes `recover --coordinators` exit 75. The message names `recover --trust-disks`, after which the recovery succeeded.
- **One rebuild of a returned founder had not ended after about 5 s,** when the test killed its source, so the group had no leader until that returned. The two other rebuilds took 0.6 and 1.3 s. Overload is the likely cause, but that was not shown.

## The changed tests

| Test | Verdict |
|---|---|
| `scrubFindsARecordThatOneReplicaLacks` | Justified, and as strict. The fix drops the records instead of restoring one, so the test demands that no replica allows an increment, for three positions of the record. `scrubOfEqualRecordsAllowsAnIncrement` excludes a scrub that always drops them. |
| `voterThatWasDownAtThePromotionKeepsItsRowsUntilAComparison` | Stricter: one place instead of four, and a restart. It still does not read the kept rows, and the fake disk lacked the rule that caused voters-1. |
| `founderThatHasMissedTheHistoryRecoversBesideAnEmptyDisk` | Stricter. Its check of `--trust-disks` has moved to `diskOfAnotherFoundingCountsAsEmpty`. No test crashes a founder during the reset. |
| `CutoverTimeoutTest` | Stricter: the state, the cause and exactly ten freezes. It has no change of leader. |
| `RestartOutageTest`, `ReturnedValueErasureTest` | The same assertions, no longer expected to fail. |
| `PendingVerdictTest`, `SuccessiveRebuildsTest`, `DeleteRecordConfirmationTest` otherwise | Setup was moved, and no assertion was lost. |
| `DataDirectoryTest`, `ScriptedReplica` | Only additions. |

None of the added tests starts a node. They use the simulator or fakes, except `UnconfirmedSnapshotsTest`, which verifies stored files. So none has a race, and all passed.
