# disks-1: two of a group's three disks are wrong at once (open)

**Found by** simulator seed 7002308, and by a model that audited the manual's limits.

**How it shows.** One member misses some writes or a move. Both others then return with old disks, the second before the first has applied its recovered log. The group elects a leader and replaces the committed entries.
Two empty or damaged disks are noticed, and the group waits instead.

**Why no fix exists.** Those writes are on none of the group's disks, and the disks equal those of a group that crashed as a whole before the writes. Such a group must resume. To survive it, a write
would have to reach all three replicas, so that one dead server stops all writes. Five replicas do not change the rule: it still [covers one wrong disk](../decisions/wrong-disk-recovery.md).
This is by reasoning. [consensus-9](consensus-9.md) has the part that could be fixed: a copy that never committed.

**Expected to fail.** `StagedCopyTest.committedCopySurvivesAnAbsentMemberAndOldDisksOfBothHoldersAtOnce`.
