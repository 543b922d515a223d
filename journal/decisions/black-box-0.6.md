# The black-box scenarios on 0.6.0

Each ran once on 7d9cffe6 with seed 1, on a machine with a load of 35 to 100 on 32 cores.

| Result | Scenarios |
|---|---|
| Passed | `dead-voter`, `disks`, `membership`, `full-disk`, `shard-quorum`, `crashes`, `dense-short`, `dense-split`, `bulk`, `dense-membership`, `dense-dead-server`, `dense-damage`, `overload` |
| Failed `liveness` only | `dense` |
| Not run | `no-quorum`. CI runs `short`. |

## `dense`

Two reshards did not end within the check's 180 s. The first guess was a stuck copy, because one had repeated a table file just before.

The record shows the scenario's own holds instead. It reads each server's replicas under a hold, and on that machine three such holds followed each other for 217 s without a gap.
Both jobs said that they waited for the release of every hold. They committed after about 350 s, of which a hold covered all but about 50. Every other check held.

So the limit counts time in which the product must not move a chunk. The test was left unchanged then.

## `dense` again, on 0.6.1

It failed in the same way on a loaded machine, for two reshards, and every other check held. A model took these times from the record's audit log, and the commits from its history and the coordinators' logs.

| Seconds | First job | Second job |
|---|---|---|
| Of the 180 s: under the replica-reading hold | 153.0 | 165.9 |
| Of the 180 s: under any hold | 159.1 | 168.6 |
| Of the 180 s: without a hold | 20.9 | 11.4 |
| From its beginning to its commit | 571.4 | 560.7 |
| Of those: under the replica-reading hold | 499.6 | 499.6 |
| Of those: without a hold | 55.3 | 47.4 |
| Of those: without a hold, an injected fault or the recovery from one | 3.9 | 3.8 |

Three holds of 98, 106 and 138 s followed each other with gaps of about 0.1 s. Then came 43 s with an emptied disk and a killed peer, and a fourth hold of 158 s. The jobs committed 1.6 and 3.9 s after its release.
The longest interval without a hold was 4.4 s. In those intervals the jobs mostly waited for a replica that was absent or being rebuilt. So the product was not stuck, and the test was wrong.

### The replacement

The limit is still 180 s. Only the wait for a job changed: it does not count the time from the OK of the replica-reading stop until the reads end or fail. By that rule the two jobs took 72 and 62 s.
Faults outside that hold, all other holds, and the waits for that stop and its start still count, and the time before and after a hold adds up.
The recorder measures the interval itself, so a hold that the product fails to release counts. Each step of the reads has its own timeout, so the interval ends.

| Rejected option | Reason |
|---|---|
| A higher limit | It weakens every wait, and still depends on the machine. |
| Not counting while the job reports `paused` | It trusts the product: a hold that is never released would pass. |
| Restarting the 180 s at each release | A job would get 180 s for each of six holds. |

The cost: a stuck job is reported later, by the length of those holds. As before, the end of the faults restarts the 180 s, so a job that the scenario's last restart frees passes unless it has used up its 180 s by then.

`test_job_timeout.py` checks the rule with a simulated clock. [The final check](final-check-0.6.2.md) ran `dense` and `dense-short` with it.
