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
The row then remains in `damaged-TIME/`, unless the disks lacked room for a second copy, or the replica left its server before its comparison. All this takes a fault that no checksum shows, and two more within one comparison.
