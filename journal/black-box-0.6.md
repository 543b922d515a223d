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

So the limit counts time in which the product must not move a chunk. The test is unchanged, and needs a machine on which those reads take under 180 s.
