# The final check of 0.8.0

A model that did not write the code ran these checks on d0b5a97c7. They do not cover the two later changes of the product, [claim-1](../bugs/claim-1.md) and the bound of [fleet-3](../bugs/fleet-3.md). The [reproduction scripts](final-check-0.8.0-scripts.md) and the [run at full size](../measurements/full-size-release-0.8.0.md#second-run-after-the-last-fixes) have their own files. No write was lost. The only wrong answers were torn `RANGE` replies during an upgrade, [see below](#the-failures).
The machine had 32 cores and a load average of 100 to 540 during most runs, so no time here measures speed.

## The recorder

It keeps every request and reply of Java, RESP and HTTP clients under faults, and a checker compares the record with the promises. Neither is in the repository. Each run had 150 s of faults, except the last with 110 s.

| Scenario | Operations | Faults | Coordinator terms | Stops | Acknowledged aborts | Checker |
|---|---|---|---|---|---|---|
| All operators and network faults | 101,828 | 35 | 50 | 45 | 7 | **Failed**: not balanced in 180 s |
| The same again, at a lower load | 354,558 | 44 | 42 | 87 | 25 | Passed |
| The leader is killed, paused or isolated every 3 s | 128,437 | 55 | 40 | 79 | 5 | Passed |
| Power failures and wrong disks | 86,332 | 25 | 40 | 52 | 8 | Passed |
| Rebuilds, with 28 store files sent whole | 232,147 | 22 | 52 | 47 | 11 | Passed |
| Five replicas, one coordinator | 295,739 | 70 | 6 | 65 | 25 | Passed |
| A rolling upgrade from 0.7.0 | 192,730 | 23 | 55 | 53 | 20 | **Failed**: one torn `RANGE` |
| Added: more `RANGE` readers, only 0.8.0 | 79,736 | 89 | 61 | 19 | 21 | Passed |
| Added: the upgrade with those readers | 231,051 | 29 | 41 | 35 | 44 | Passed |

That is 1.70 million operations and 392 faults. An old, empty or damaged disk is used only while the cluster is fully replicated, so only 6 of those faults took effect.

## The failures

- **Not balanced.** The load average was about 500 and the median write took 0.57 s. Every shard had three live replicas, 47 moves had committed and 17 were in flight, with a forecast of 37 s. That run skipped its last scrub and restore. The second run, at a load of 100 to 180, healed in 8 s. Overload is the likely cause.
- **A torn `RANGE`.** Servers of 0.7.0 join several instants in one reply ([connectors-4](../bugs/connectors-4.md)), and the checker excuses that until the last of them is replaced. It excused 17 replies, and failed one that ended 2.4 s later.
  That server had a replica of the tag's shard, so the read probably began on 0.7.0. This is not proved, because the record lacks the read's start time.
  In the added runs, none of 3,930 replies was torn with only 0.8.0, and all 321 torn replies of the upgrade ended before the last old server was replaced.
- **Two scheduled backups failed** as retryable, after 98 and 115 s in the stage `cutting` under overload and a leader change every 3 s. The checker does not fail that, and later backups committed.
  Since fcdc0b3ea the timeout spans leaders. Both failures say "shard 0 has no leader that takes its cut". By reading, `CutRounds` then names the first shard that has not answered, so that shard may be healthy.
- In 33 requests of the first four runs, the checker noted a slow router (3.1 to 4.5 s in the eight that it printed). The checker does not fail that either.

## The checker

Its changes since 0.7.0 were reviewed. For a cluster of only 0.8.0 it is as strict as before, and it has more checks.

| Change | Verdict |
|---|---|
| Null `unsafe_reason` and `age_us` count as omitted | Only in an upgrade. Any other value is still compared. |
| Torn ranges are excused beside servers of 0.7.0 | Only in an upgrade, where it would also hide one from 0.8.0. Stale ranges still fail. |
| An undecided search is repeated with a shorter interval for an import | Sound: that only adds constraints. |
| No snapshot window in scenarios with mass restarts | Nothing is lost, since the old recorder opened none. A power cut in a window stays unchecked. |

The checker failed each of 31 errors that were planted in a record, 11 of them at least in part as an undecided search, and 4 more that were written for the changes.
The mutation script itself exits 1: three errors land in the export of a restored backup, and are reported under that promise. Without that export they get the expected one.
The script could not finish on two records of the overloaded runs, which lack a full scan and a difference of backups. On a third, its low search limit left a tag undecided beforehand, which hid the torn tag.

## The upgrade test and the model

| Check | Result |
|---|---|
| `scripts/test-upgrade` with the real 0.7.0 | **No verdict.** In 35 minutes it passed the checks of all ten stages (151,805 operations, 25 faults, 404 stops) and ran 124 restores. The model ended it at the deadline after it had printed its counts, but before its verdict on the record. |
| `./shardfence model --deep` | All 216 searches were complete: 123 without a violation, in 221 million states, and 93 that must reach a goal. |
| The 255 races | Each found its named violation with a counterexample. They ran in one process, as in `RaceTest`; `ModelCommandTest` runs only one. |

## New seeds

| Commit | Seeds | Failed |
|---|---|---|
| 575ce79d | 15,000 from 114000001 | [114014207](../bugs/seed-114014207.md): a lost shard, fixed |
| b5ba06d0f | 15,000 from 116000001 | [116002592](../bugs/seed-116002592.md): an outage, fixed |
| 79ecb80b0 | 25,000 from 117000001 | Three faults of the simulator: [117002696](../bugs/seed-117002696.md) and [117007466](../bugs/seed-117007466.md) are fixed, and [117013235](../bugs/seed-117013235.md) still fails. |
| f39cf4c8c, after the last change of simulated product code | 15,000 from 121000001 | None |

The first 55,000 found two bugs of the product, both also in 0.7.0, so a longer campaign would probably find more.

## Not checked

The recorder had no TLS, users, S3, link delay, full disks, two wrong disks in one group, `recover` commands, volume restores or size limits. Everything ran on one machine, with small data.
The first run of all operators and the runs of the leader, the disks and the rebuilds finished no full `SCAN` over RESP and exported no difference of backups.
