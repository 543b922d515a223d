# floor-1: The schedule ignored a prune's damage if an increment was published during the prune

**Found by** a model checking the fix of [custody-4](custody-4.md), which caused it. No release has that fix.

**How it showed.** A prune read a corrupt layer slowly, and the schedule published an increment on that layer meanwhile. The prune failed with "no backup to keep is intact". The schedule showed no problem and took no full backup at once, although its newest was damaged.

**Cause.** That failure now names the newest backup of the prune's beginning. `ScheduleActions` compared the id with that of its own newest backup, and tested the failure's prefix only if there was no id.

**Fix.** The prefix counts in any case, as it did before. A prune that began before the schedule's last full backup is still ignored.

**Test.** `ScheduleDamageTest.pruneThatFindsNoIntactBackupRequiresAFullOneAfterALaterIncrement`.

**Cost.** None.

**What remains, by reading.** A manual verification that an increment overtakes is ignored in the same way, and `last_backup` is withdrawn only if the failure names that very backup. The repository records the damage, so the next backup is full.
