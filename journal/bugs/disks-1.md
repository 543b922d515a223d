# disks-1: two of a group's three disks are wrong at once (reported, from five servers on)

**Found by** simulator seed 7002308, and by a model that audited the manual's limits.

**How it showed.** One member misses some writes or a move. Both others then return with old disks, the second before the first has applied its recovered log. The group elected a leader and replaced the committed entries.
Two empty or damaged disks were noticed, and the group waited instead.

**Why the rows cannot be saved.** Those writes are on none of the group's disks, and the disks equal those of a group that crashed as a whole before the writes. Such a group must resume. To survive it, a write
would have to reach all three replicas, so that one dead server stops all writes. Five replicas do not change the rule: it still [covers one wrong disk](../decisions/wrong-disk-recovery.md).
This is by reasoning. [consensus-9](consensus-9.md) has the part that could be fixed: a copy that never committed.

**Fix.** A write that the third replica lacks is recorded by a [commit witness](../decisions/commit-witnesses.md). No log reaches its position, so the group waits, and `status` names the entry.
The loss stays silent among fewer than five servers, for the coordinators, and if the witnesses that recorded it do not answer for 5 s.

**Tests.** `CommitWitnessTest`, `StagedCopyTest.lossOfACommittedCopyOnOldDisksOfBothHoldersIsReportedUntilOneGetsItsDiskBack`, `guarantees/disks_1.py` on real processes, and the model's `two-old-disks`.
