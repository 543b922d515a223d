# limits-4: Many placement rules over many shards keep deposing the coordinators' leader

**Found by** a model testing the system's limits. With 16,384 shards and 1,000 rules that each name all shards, there were up to 34 elections in 40 s without a fault. Rules of two shards each gave 4 and 7.

**Cause.** Several steps visited rules times shards, 16 million, in one turn of the logic thread. They were found by reading every use of the rules; no profile was taken.

| Step | When | Now |
|---|---|---|
| The balancer built a round for every rule. | Each search | It skips all rules if no two shards differ enough for a move. Otherwise `RuleCursor` gives it rules of 32,768 shards in all, and the rule that last had a move. |
| `status` did the same. | Each query | The same batches, one in each step of the query |
| `ChunkRepair` listed the shards outside each rule, and asked each for its chunks. This also hit small rules. | Each change of the topology or the rules | It walks the rules' ranges of the map, which are disjoint. |
| The checkpoint boxed and encoded every rule's shards, on followers too. | Each flush | `ShardSet` keeps its encoding, and equal sets are shared. The stored format is the same. |
| The end of a drain copied every rule's shards. Its check and its dry run put them in trees. | Each drain | One array copy for each distinct set, and bitmaps |

The tester proposed to share sums among rules with equal shards. That would not help 1,000 different sets, and batches do.

The tester's script counted 33 new terms with 0.7.0, and 0 and 1 in two runs with the fix, on an overloaded machine. That one term was not traced.

**Tests.** `ManyRulesTest` measures the work of one event by its allocations, in an even and in an uneven cluster. Without the fix one event added 18 and 25 MB, against a limit of 2. The fix for small rules has no such test, because the old code allocated too little.

**Cost.** In an uneven cluster, a rule waits for its batch. With 1,000 rules of 16,384 shards a pass takes 500 searches, so over a minute, and a `status` that finds no move takes 500 steps. The checkpoint of such rules still has 32 MB, which each flush copies.
