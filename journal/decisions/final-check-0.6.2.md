# The final check of 0.6.2

The last product commit is ee02749a. It differs from 0ff75cdd only in `HistoryCheck` and `ShardfenceClient`, which the simulator does not run.
All checks shared one machine of 32 cores, whose load was mostly between 70 and 170.

| Check | Commit | Result |
|---|---|---|
| New seeds: 4,000,001 to 4,100,000 | 0ff75cdd; from 4,085,001 ee02749a | Of 100,000, one fails liveness. No safety invariant broke. |
| The model, with every race | ee02749a | Passes, in the module's tests. `--deep` was not run. |
| 85 scripts of the bugs of 0.5.0, three times | ee02749a | 82, 85 and 85 exit 0. |
| The other 8 scripts, once | ee02749a | None exits 0. |
| Black box: `dead-voter`, `disks`, `membership`, `full-disk`, `shard-quorum`, `crashes`, `dense-split`, `no-quorum` | 0ff75cdd | Pass. |
| `dense` | 0ff75cdd | Its record passes. A limit of 30 minutes ended the first check of it, so it was checked again from the file. |
| `dense-short` | 0ff75cdd, ee02749a | Failed `liveness` with the [old job timeout](black-box-0.6.md): its own hold covered 124 s. Passes with the new one. |
| `short`, `bulk`, `dense-membership`, `dense-dead-server`, `dense-damage`, `overload` | ee02749a | Pass. |
| Upgrades from 0.2.0, 0.3.0, 0.4.0, 0.5.0, 0.6.0 and 0.6.1, killed with moves in flight | 0ff75cdd | All keep every row, outcome, stop and backup. No power failure, TLS or S3. |
| An independent record: 325,616 operations, 108 stops, 81 aborts, 111 faults | 0ff75cdd | No loss or wrong answer. Seven writes exceeded the router's latency bound, at a load of 140 to 160. |
| The same: 386,013 operations, 118 stops, 91 aborts, 120 faults | ee02749a | No loss, wrong read or false stop. One report about `health`, below. |

## The failures

**Seed 4,058,001.** `LivenessPhase.restartSurvivor` crashed a coordinator that the cluster had removed 3.5 s earlier, and waited for its recovery. By reading, it lists its candidates before it lets time pass.
That is a fault of the simulator. It was fixed later: the phase waits again if the members change, and with only that change to 0.6.2 the seed passes.

**The first round of the scripts** ran at a load of 150. moves-2 and operator-5 failed their setups. [stalls-5](../bugs/stalls-5.md) showed its bug: the copy did not catch up in 180 s of leader changes, and ended 1 s after the last.
So that fix needs some processor time between two changes.

**The other 8.** stalls-7 shows its open bug. The setups of moves-1 and moves-5 meet [credit-1](../bugs/credit-1.md). operator-7 follows the procedure that its fix replaced.
backup-15, moves-4, operator-6 and consensus-6 can no longer set their triggers. Each has a journal file.

**`health` passed beside a dead server.** The checker took the shard's four listed replicas for its voters, of which three ran. The leader's log shows that it removed the dead one 0.2 s after it promoted the new one,
and the status shows the end of that rebuild 1.3 s before the reply. So the group very probably had three running voters, and the checker is wrong. The node's clock had been stepped, so its log does not prove the order.

**`UpgradeTest` uses the fixed ports of its fixture.** It failed twice beside the nodes of a test run that had been killed. The first guess blamed another cluster of this check.

## Cost

[Benchmarks](../measurements/releases.md#one-build-against-another) has the runs of 0ff75cdd. These are the medians of three alternating runs of `archive` against 0.5.0, each pair on an otherwise idle machine.

| Commit | Peak writes | Moves without load | Moves under load | Write p50 when stopped | Time to safe |
|---|---|---|---|---|---|
| a94b2aa9 (0.6.1) | -14% | -34% | -36% | +1.9 ms | +6 ms |
| 4b23030c, before the fix of [socket-3](../bugs/socket-3.md) | -22% | -34% | -37% | +2.2 ms | +9 ms |
| 0ff75cdd | -9% | -26% | -27% | +2.0 ms | +6 ms |

The last row is not a gain. The runs of 0.5.0 itself ranged from 152,000 to 257,000 peak writes a second, so the cost of socket-3 is below the noise.
