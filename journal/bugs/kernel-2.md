# kernel-2: moves put healthy rows into an undecided range

**Found by** a model testing the core, on processes.

**How it showed.** An undecided range made 384 of 3,000 rows unreadable. After the balancer's moves 1,466 were, and after a drain all. The new rows could not move away again.

**Cause.** A dispute is a range of positions, and includes the chunks in between that other shards own. It applied to them when they arrived.

**Fix.** From cluster version 9 on, a dispute has the shard's map version of its time, and covers no chunk that has arrived at a higher one. A later pass would have found the same difference in a step that includes the arrived chunks.
So a pass compares one extent per step until it has left the undecided ranges behind.

| Other option | Why not |
|---|---|
| Cut arriving chunks out of the dispute, or limit it to the owned extents | The list has 32 entries, after which the gaps are merged in again. A result of the scrub also replaces the whole list, and would undo a cut that was made just before. |
| Choose no recipient that has a dispute | Five planners would need the rule, and a reshard or a drain may have no other recipient. |

**Tests.** `UndecidedRecipientTest`.

**Cost.** A pass over a shard with an undecided range takes a step for each extent before that range's end.

**What remains.** A chunk whose move had committed before the dispute, but was applied after a later commit, is covered until the next pass. So are the arrived chunks of two ranges that are merged because there are more than 32.
