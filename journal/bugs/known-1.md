# known-1: two automatic rebuilds spread one replica's missing rows, and deleted the intact copies

**Found by** a model that searched `confirmation.pml` with more rebuilds than its regular bounds. Another model showed it on processes.

**How it showed.** The leader lacked 75 rows, through [known-10](known-10.md). Each follower in turn lost `CURRENT`, rebuilt itself from the leader, and deleted its old stores. The rows then read as "not found", and `health` exited 0.
Where the range had first become undecided, the second rebuild ended the dispute in favour of the wrong replica.

**Cause.** Twice, agreement counted as evidence although it came from copying.

1. A dispute ended when the replicas were equal, whatever their origins.
2. The old stores were deleted when the rebuild had ended. A peer's offer proves a log position, and not the rows.

**Fix.**

1. If all voters have one origin, a range whose reads are refused stays so while a server has a saved file of that shard. Deleting the files already was the operator's last step.
2. `discarded/` stays until each rebuilt replica has been compared. If a step of the scrub has voters of only one origin, its result says so, and each copy's node renames `discarded/` to `damaged-TIME/`, which `health` lists.

Neither changes the replicated state's format, and 0.7.0 may ignore both new fields, so there is no gate. They take effect where the leader and the node run this release.

| Other option | Why not |
|---|---|
| End the dispute when the range is written | The leader has only digests, so it does not know the differing keys. Any user's write to a range of 32 MiB would end it. |
| Keep `damaged/` until the comparison | A disk that is 80% full cannot hold both. The rebuild would wait for an operator, with a replica fewer, because of a fault that nothing has shown. |
| Refuse reads whenever all replicas have one origin | Every shard that was repaired twice in a row would stop. |

**Tests.** `SuccessiveRebuildsTest`, all of whose cases fail without the fix. In the model, the race `copies-end-dispute`. The fake disk now keeps its saved rows when its stores are replaced, as the real one does.
With table format 6 the original script gets checksum errors, and loses no row. A variant that also corrects the stale blocks' checksums ends with the range undecided, the 75 rows in `saved-rows/`, and both old stores kept.

**Changed test.** `ScrubTest.withoutAMajorityNothingIsDiscardedAndStatusSaysSoUntilACleanPass` expected that emptying two disks ends a dispute, which is this bug. It now expects the dispute to stay until the files are deleted.

**Cost.** The old stores take their space for the duration of a comparison, unless space is short. Two overlapping rebuilds of one shard leave a directory for the operator, even if no row was wrong.

## Rebuilds in place

The first fix covered only replaced stores. The rebuild of a single replica, after a damaged block or a long absence, still deleted its rows at once, so two of them destroyed the last copy.

A voter now links its table files into `discarded/` before it deletes the rows, as a diverged replica does into `diverged/`. The rule above then deletes or archives them. No message or replicated state changes, and 0.7.0 deletes that directory too.

| Other option | Why not |
|---|---|
| Keep the rows only on the last independent replica | Only the leader knows the members' origins, and any member can be the source. |
| Keep them in shards of two replicas too | Every rebuild there leaves one origin, so each long absence would leave a copy of the server for the operator. |

**Cost.** Each rebuild in place stops its node's writer thread for one flush and one checkpoint; that was not measured. The old files take their space until all of the node's replicas are compared.

**Tests.** `rowsThatTwoRebuildsInPlaceDiscardAreArchived` and `rowsThatARebuildInPlaceDiscardsStayUntilItsComparison` fail without it. [datapath-2](datapath-2.md) closed two more ways to delete `discarded/` early.

## Not fixed

If both other replicas are replaced before any comparison has seen the difference, the row reads as "not found": nothing tells that replica from a right one. The first of those tests has this as an expected failure.
By reading, the same holds after a comparison if no server could save the range, because no file then keeps the dispute open.
The row then remains in `damaged-TIME/`, unless the disks lacked room for a second copy or the shard has two replicas. A voter that was replaced [keeps its rows](known-9.md) too. All this takes a fault that no checksum shows, and two more within one comparison.

### The attempt

A build marked each range as undecided when a pass found that three voters had one origin.
Of the simulator's seeds 1 to 40, six (7, 9, 13, 19, 20 and 38) then refused a shard's reads, although no fault of theirs drops a row: any two overlapping rebuilds leave one origin.
Only an operator could end that outage, and no command would tell them whether a row is missing. The build was not kept.

### Why the kept rows cannot narrow the refusal

The kept rows are those of an earlier log index, and the entries since then may be discarded, which is the usual reason for a rebuild. Take a key that the kept rows have and the source lacks.
In one run the source has lost it. In another a user has deleted it since that index. The row tables are the same in both runs, so "not found" is wrong in one and required in the other.
The other state need not differ either: a shard records deletes only once it has had a backup and within a budget, it samples only some rows of a large chunk, and write records leave with the session's next write.
A refusal of the differing keys would thus refuse every key that was deleted while a replica was away. An outdated value is hidden in the same way, because a row does not have the index of its write.

A fix needs new state: each shard would record the keys that it changes from the moment that a voter stops applying, until that voter's successor is compared. A reader of the kept stores, which may be damaged, would compare the other keys.
Neither exists, and that design was not built.
