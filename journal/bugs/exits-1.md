# exits-1: a live export exited 75 although no repetition could help (fixed in 0.8.0)

**Found by** models that checked the fixes of lost ranges and of outdated donors.

**How it showed.** An `export` of a range that has lost rows exited 75. So did one beside coordinators that have lost entries and have suspended a shard, and it named only the shard's silence.

**Cause.** The export reported every failed read as retryable. A suspended shard refuses reads as one without a ready leader does.

**Fix.** The first case was fixed with [lineage-4](lineage-4.md), but no test ran the command. For the second, an export that would exit 75 asks the coordinators for their status. If they are rolled back, it exits 3 with both reasons, which name `recover --coordinators`.

**Cost.** While the coordinators are down, a failed export ends one `--timeout` later. Beside rolled-back coordinators it also exits 3 for a shard that is only down.

**Tests.** `LostRangeCommandsTest.exportIsRefusedWithTheCause`, and `ContradictingShardsTest`, which had accepted exit code 75 without a reason.
