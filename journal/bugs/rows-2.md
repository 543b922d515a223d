# rows-2: A rebuild spread a wrong staged row, and the scrub then outvoted the right replica

Fixed for one rebuild, and [open for two in a chain](#not-fixed). **Found by** a model that tested what the [comparison of a new replica](../decisions/copy-comparison.md#not-covered) leaves out.

**How it showed.** In the simulator, a hold kept a reshard's copy, and the recipient's leader lost one staged row without a checksum error. A follower was rebuilt from it, and passed its comparison. The reshard then committed.
The next scrub found two replicas against one, and rebuilt the right one. The row read as "not found". The scrub had saved it in `saved-rows/` first, and `scrub status` named the files.

**Cause.** The comparison reads only owned rows, but cleared the new replica's mark of origin for all rows. Its agreement with its source then counted as evidence, as in [known-1](known-1.md).

**Fix.** From cluster version 9 on, a replica that opens a snapshot stores the ids of the copies and segments that have staged rows, with their origin (`InheritedCopies`).
At each commit until those have ended, it takes that origin again, and a running comparison or pass no longer counts for it. It then asks for a comparison like any new replica.
In the case above that finds the difference at once, and the range becomes undecided with the row in place. No message or log entry changes.

| Other option, by reasoning | Why not |
|---|---|
| Keep the mark until the copies have ended | A hold keeps a copy for any time. `health` would fail, and a learner would wait, for as long. |
| Compare the staged rows | Replicas rightly differ in them while one has a gap. Disputes and saved files also name only owned ranges. |
| Restore the origin only when an inherited copy commits | A replica that is rebuilt from a rebuilt one inherits more copies. The two would change their origins at different entries, and count as independent in between. |

**Tests.** In `UncomparedRowsTest`, `stagedRowThatTheSourceOfARebuildLacksSurvivesTheScrub` and `commitOfInheritedRowsRepeatsTheComparison` fail without the fix. `rebuildsWithRightStagedRowsCauseNoOutage` has no wrong row.
In the model, the search `staged-row` holds in 117,689 states, and the race `staged-row-is-compared` breaks `GoodRowSurvives`. The model has one copy.

**Cost.** A replica that is rebuilt during a move or load is compared at least twice, and at most once for each commit until its inherited copies have ended. Meanwhile it is no spare, `health` fails, and a learner is not promoted. That time was not measured.
If the inherited copies were aborted, the shard's next commit causes one needless comparison. If both followers were rebuilt from the leader during one copy, the commit leaves one origin, so the shard's next backup is a full one.

## Not fixed

A replica stores one origin for all inherited copies. If its source was itself still uncompared, or had inherited copies, that is the source's origin, and not the source.
For a copy that began between the two rebuilds, the two replicas then count as independent once the source has been compared, and outvote the third.
`stagedRowThatAnUncomparedSourceLacksSurvivesTheScrub` has this as an expected failure. The model's search has only one copy and one rebuild before a dispute, so it does not show it.

Neither of these remedies was built:

| Option | Drawback, by reasoning |
|---|---|
| The source also inherits the copies that are staged when its comparison ends | Each comparison would cause the next, until the job ends. |
| An origin for each copy | One id cannot name the origins of both the owned and the committed rows while the replica is uncompared. The vote would need both. |

By reading, two more limits remain. If both other replicas take the wrong staged row, no replica has the right one, as in [known-1](known-1.md#not-fixed), and their discarded rows are deleted after the first comparison. A shard's metadata is not compared.
