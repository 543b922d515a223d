# operator-2: Chunks moved between the runs of `salvage`

**Found by** a model that followed the manual while the balancer ran.

**How it showed.** About 2% of 30,000 rows were in no shard's file, and every run exited 0.

**Cause.** A chunk that moved from a later shard to an earlier one was read from neither. The command placed no hold, and the manual asked for none.

**Fix.** A run places the hold `salvage` unless it exists, and leaves it. It prints the map version, and saves nothing if that has changed by its end.
It does not wait for the drain, which never ends beside a shard without a majority: a recorded stop already fixes the map.

Rejected: a hold for each run leaves the same gap between runs. Refusing to run without a hold adds a step in an emergency, and that `stop` would exit 75.

**Cost.** The balancer and jobs pause until the operator runs the printed `start --hold salvage`.

**Test.** `SalvageRecoveryTest` begins a reshard between two runs.
