# One missing row on a leader could lose the rest of an import's segment

Found in 0.7.0 before its release, by reading, after [another fault of merges](import-merge-checksum.md).

## The fault

The entry that commits a segment named only the segment. Each replica read its own rows to choose between a switch and a merge, and to find the end of a merge's page.
Both choices are replicated progress. A leader that lacked one of 1,025 existing rows switched, and so logged one entry where the intact replicas needed three. It then reported the import complete,
and the job's end deleted the others' staged rows. In the reproduction an intact replica kept 1,722 of 3,000 rows. By reading, the scrub would then have outvoted the leader, which alone had all.
A missing staged row could end the leader's merge one page early in the same way.

## The fix

The leader's `CommitPlanner` reads the rows, and the entry carries the result: a switch, or the first and the last key of a page. A replica refuses a step that its replicated progress contradicts.
A switch carries over all existing rows, also those written since the leader's read. If more than 16 MiB were written meanwhile, the leader merges instead, which bounds that read.

| Option | Why not |
|---|---|
| Decide from the byte samples, on each replica | They depend on conditional writes, and so on local rows too. |
| Decide from the leader's samples, without a read | With four entries for a chunk, a sample can be empty beside many rows. All replicas would then read them at once. |
| Pages of positions | One tag can fill a shard. |

It costs the leader one more read of at most 256 KiB for each entry of an import, which was not timed. `load.pml` already had the choice as one action of the shard.

## Other entries that read local rows

| Entry | Effect of a row that this replica lacks |
|---|---|
| A conditional write, a transaction, a bulk load | Other rows and another result, on this replica alone. The log is the same, so the intact replicas stay right, and the scrub rebuilds this one. Until then it can answer wrongly if it leads, as it can a `GET`. |
| A cut, a copy's scan, a rebuild | A second replica confirms the rows. |
| The measurement of split chunks | The leader logs the result. |
| A batch with a table file | A missing file is a gap, which the replica records. |

So only a load let one replica's rows decide which entries the others get.

## Tests

`LoadActionsTest` has a leader and a follower, of which either lacks an existing or a staged row at the limit of a page.
