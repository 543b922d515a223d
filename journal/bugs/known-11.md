# known-11: `health --strict` and `stop` passed while a quarter of the chunks had no owner

**Found by** a model that reproduced the project's recorded faults on real processes.

**How it showed.** All three servers of a shard started on disks from before it received a range. 59 of 200 keys failed with "its owner was not found", and both commands exited 0.

**Cause.** Only a `recover` command or a sole replica's election made a shard compare its chunks with the map.

**Fix.** Directives carry a digest of the map's chunks for the shard. A shard that would own others begins the existing ownership check, and does not apply the list. Reports carry the shard's digest,
so the coordinator leader sends a list at a mismatch, and fails `health` and holds back `stop` until it has ended. A stop waits only for a shard that is known to mismatch, and never for a silent one.
After the correction the range is [incomplete](known-12.md): `health` still fails, and a stop succeeds, because every chunk has one owner and a snapshot includes that state.
See [the decision](../decisions/incomplete-ranges.md#finding-a-shard-that-has-lost-moves).

**Tests.** `UnownedChunksTest` and `IncompleteRangesTest`.

**Cost.** The correction is automatic, so an old donor saves and deletes its surplus rows without a command. At cluster version 8 the mismatch is reported, but not corrected.

**What stays.** Old disks that have lost writes, but no move, still go unnoticed.

**Failed attempt.** The first test withheld the correction, and the stop passed all the same: the coordinator had relayed that directive through another node.
