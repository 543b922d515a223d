# Two ways around the correction of ownership

Both were found by [reading](../decisions/test-change-review-0.7-boundaries.md#fixes) in 0.7.0 before its release, and then reproduced. Both need `recover --trust-disks` or `--lost-nodes`.

## Two leaders cleared the mark of a trusted disk

A trusted replica marks its votes, and a leader with such a vote logs a doubt of ownership as its second entry. The replica cleared the mark once two entries of later terms were committed.
Those could be the first entries of two leaders that each failed before its second was replicated. A third leader then served without the doubt, so an old donor would keep chunks that had moved.

The two entries must now be of one leader. A mark that outlives the doubt costs one needless correction at most, and the next entry clears it.

| Option | Why not |
|---|---|
| The doubt as the leader's first entry | That entry may have to begin a branch, so it would need a new kind of entry. |
| Clear the mark when the state machine applies a doubt | A replica that gets the doubt within a snapshot would never clear it. |

## A correction that split the chunks dropped inherited receipts

An [inherited receipt](../decisions/inherited-receipts.md) keeps a donor frozen until the recipient confirms an abort, because the coordinators may have lost a commit. It also defers a split.
A correction could not defer one, and so dropped the receipt. The donor then served chunks that the recipient might own.

A correction now keeps the receipt, and applies the map to the shard's present chunks. That is impossible if the map divides one of them, or lists a committed move. Either shows that the shard has taken part in a move after the split,
in entries that it has lost. It had then applied the split, which it does only without a receipt, so dropping the receipt is right.

## Tests

`correction.pml` models both, with three races. It leaves out the rows, and the commit of staged copies. `RollbackCommandTest` and `ShardReplicaTest` failed before the fixes.
