# limits-4: Many placement rules over many shards keep deposing the coordinators' leader

**Open.** Its test is expected to fail.

**Found by** a model testing the system's limits. With 16,384 shards and 1,000 rules that each name all shards, there were up to 34 elections in 40 s without a fault. With four rules there was none. With 4,000 shards it needed a busy machine. Stops still succeeded, in up to 4.2 s.

**Cause.** `Balancer` builds a `BalanceRound` for every rule before its time slice begins, and each visits all of the rule's shards in one turn of the logic thread. `status` does the same through `hasUsefulMove`. This is from reading; no profile was taken.

**Proposed fix.** Build the rounds lazily, a few in each slice, and share the sums among rules with equal shards.

**Test.** `ManyRulesTest`. Computation takes no simulated time, so it shows the work of one event by its allocations, and not the elections. It passes only once the rules share their sums.
