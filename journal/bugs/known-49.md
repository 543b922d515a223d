# known-49: frequent stops delay a reshard, but were not seen to starve it

**Found by** a model that compiled the project's known limits. It listed that a reshard never commits under stops that are less than 0.6 s apart. Another model then tried that on real processes.

**It did not reproduce.** A loop of `stop` and `start` ran during a reshard, which committed in all 7 runs.

| Cluster | Gap between a start and the next stop | Commit after |
|---|---|---|
| 3 shards, 64 chunks | 0.4, 0.1, 0.02 s | 9, 18, 26 s |
| 24 shards, 3,072 chunks, write load | 0.3, 0.1, 0.02, 0.02 s | 0.6, 6, 7, 4 s |

Under `backup schedule --every 1s`, the minimum, it committed within 1 s in 2 of 2 runs. The machine was overloaded, which lengthens some gaps, and the links had no delay. Large clusters were not tried.

**What holds.** The 0.6 s is no constant. Each stop aborts the undecided moves, so a reshard needs one gap between stops that is as long as its own [cutover](../decisions/reshard-cutover.md): 1 s on 400 servers, for example.
It keeps its copies meanwhile. Such an attempt is no timeout, so it does not count towards the limit of [cutover-1](cutover-timeout.md).

**No fix exists for an operator's stops.** A stop promises that no undecided move commits, and that it waits for no copy. A stop that waited for a cutover could wait for 5 s.

**Not built.** A scheduled backup could wait for a running cutover before it places its hold. That matters only if `--every` is shorter than the cutover plus the cut, and no run has shown it.
