# fences-1: `start --hold` exited 0 and left an earlier stop in place

**Found by** a model testing the fix of [caller-1](caller-1.md), with which the bug began.

**How it showed.** The leader's clock was 8 s ahead. `stop --hold nightly` succeeded, the leader hung, and `start --hold nightly` began during the election. It released nothing and exited 0.

**Cause.** A new leader gave a hold the larger of its age in cluster time and the leader's own age. The first was too low by the skew, and the second was below the age of a command that had waited for the election.
So the client took the hold for a later one, and a start by name that selects no hold is OK.

**Fix.** Each coordinator notes the monotonic time at which its log received a hold (`HoldReceipts`), and as the leader reports at least that age.
The time of applying would not do, because a follower may learn of the commit only through its own election.
The client also turns a start by name into a rejection (exit 3) if it has released nothing and a hold of that name remains. It judges by the logged outcome, so a retry with the same id gives the same answer.

**What is left.**

- A leader that has restarted since the stop, or has received it late, knows only a lower bound. With a skew it can still leave the hold. The start then exits 3, unless it has released an older hold of the same name; the output lists what remains.
- `outcome ID` shows such a start as OK, with no released hold.
- The age in cluster time still counts, so by reading a new leader whose clock is ahead makes a hold seem older, and a delayed start can release a later stop.

**Tests.** `SnapshotSafetyTest.ageOfAHoldSurvivesTheLossOfALeaderWhoseClockIsAhead`, `AdminClientTest.startThatReleasesNothingIsRejectedIfAHoldOfItsNameRemains`.

**Cost.** One reading of the clock for each append at a follower, and a pass over the holds for each action of the coordinators.
