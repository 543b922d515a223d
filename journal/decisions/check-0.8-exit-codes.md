# Check of the fixes of exit codes, repetitions and latest-1

A model that had not written them attacked 02d9846c, 14a2e592, 285869b5, 7469e6f4, 5f3487a1, 8a1017de to 1871cefa, and 4d1d7683 on real processes, at a load of about 50 to 80 on 32 cores.

## Finds

- [replies-1](../bugs/replies-1.md), fixed: exit code 3 of an import skipped the check for a rollback.
- `RepeatedCommandsTest` had a race, which is [removed](#races).
- **Untraced.** The script of [segments-2](../bugs/segments-1.md) undid writes in 1 of 24 trials: a half-closed backlog, 100 ms, 1% loss. A build that logs each proof then had no undone write and no proof in 504 trials, 112 of them at 2 to 100 ms and 1 or 3% loss.
  So it is unknown whether the rule of [latest-1](../bugs/latest-1.md) passed that backlog, or one of the [older cases](../bugs/segments-1.md#what-no-router-can-tell).

## What held

| Attack | Result |
|---|---|
| The [manual's procedure](../../docs/operating/disasters.md#ranges-that-lost-rows), with saved rows newer than the backup, and users' writes between the imports | The saved files exit 0, also when repeated. The backup's rows exit 3, as the manual says. After `repair accept-loss`, `backup` and `health` exit 0, and all 5,700 rows are right. |
| An input of 20 MB beside a lost range | It is sent as ordinary writes, and exits 0. |
| A loss that is first reported during an import job | Exit 75. The repetition compares the rows, and exits 0. |
| `restore --as-of --id` after a prune of its backup | The original time is replayed. A time before that backup, a time after a later one, and a missing id exit 3. |
| Imports as a job, restores, `stop`, `start` and `outcome` with several holds; `import` and `export` without a coordinator | The expected exit codes, with nodes of 0.8.0 and of 0.7.0. |
| The script of latest-1, twice | No failed write. The latest reply took 2.5 s. |

An input that has one key twice with different values also exits 3 in a lost range. Its first value stays, as elsewhere.
Not tried: a cluster with nodes of both releases, and changes of the coordinators' leader during these commands.

## Races

`ContradictingShardsTest` passed 7 times, 3 of them on two cores beside busy loops. Reading it showed no race.

`RepeatedCommandsTest` passed 11 times, 3 of them pinned likewise, and once while random nodes were paused for up to 3 s. With pauses of up to 7 s, two of five roles failed.
A backup exited 75 if the only server was silent for about 2 s during its probe, whatever `--timeout` said. The preparations required exit code 0, and a scenario's fixed id would have ended in a true exit code 3.

For that cause alone, the test was changed to wait for the server and run a new job. The final exit code and the effect were checked as before.
It then passed three runs with such pauses, and one run of the role `admin` with a pause of 4.5 s before every backup, which took both new branches. That change was then undone, because [probes-1](../bugs/probes-1.md) fixes the product.

## Changed tests

| Test | Verdict |
|---|---|
| `IncompleteRangesTest` | Justified. Its expected failure asked for a rule that cannot exist. The new case checks the mark inside and outside the range, and `LostRangeCommandsTest` the values. |
| `ContradictingShardsTest` | Stricter: exit code 3 and its cause, in place of any exit code 75. It still requires that no file is written. |
| `RepositoryMountTest` | As strict. It still requires `server-1` and the cause, and accepts further servers in the merged message, as it had accepted their separate messages. |
| `BootstrapAdviceTest` | As strict. Only a parameter's type has changed. |
| `ImportJobTest` | As strict. A helper method has moved. |
