# fences-1: `start --hold` exited 0 and left an earlier stop in place

**Found by** a model testing the fix of [caller-1](caller-1.md), with which the bug began.

**How it showed.** The leader's clock was 8 s ahead. `stop --hold nightly` succeeded, the leader hung, and `start --hold nightly` began during the election. It released nothing and exited 0.

**Cause.** A new leader gave a hold the larger of its age in cluster time and the leader's own age. The first was too low by the skew, and the second was below the age of a command that had waited for the election.
So the client took the hold for a later one, and a start by name that selects no hold is OK.

**Fix.** Each coordinator notes the monotonic time at which its log received a hold (`HoldReceipts`), and as the leader reports at least that age.
The time of applying would not do, because a follower may learn of the commit only through its own election.
The client also turns a start by name into a rejection (exit 3) if it has released nothing and a hold of that name remains. It judges by the logged outcome, so a retry with the same id gives the same answer.

**What is left.**

- A leader that has restarted since the stop, or has received it late, knows only a lower bound. It can then leave a hold that is only seconds older than the start. The start then exits 3, unless it has released an older hold of the same name; the output lists what remains.
- The audit log and the HTTP API have the logged outcome of such a start: OK, with no released hold.

**Second fix.** The age in cluster time still counted, so a new leader whose clock was ahead made a hold seem older, and a delayed start could release a later stop. The leader now reports only monotonic lower bounds.
Alone, that would refuse every start that waits through a restart of all coordinators. So the leader logs the age of a hold at 10 s, and whenever it has doubled: 14 entries for a day. 0.7.0 applies those entries alike.
Subtracting the tolerated skew of 10 s was rejected, because a step of all clocks exceeds it.

**Third fix.** `outcome ID` showed such a start as OK. `AdminClient.getOutcome` now judges it as the start does. The outcome lacks the name of the hold, so the client reads the audit log, but only for an outcome that has released no hold and lists remaining ones.
A rejection by the coordinators would have changed the replies of the HTTP API, whose callers name the holds themselves.

**Tests.** `AdminClientTest.outcomeOfAStartThatReleasedNothingIsThatOfItsRepetition`, `SnapshotSafetyTest.ageOfAHoldSurvivesTheLossOfALeaderWhoseClockIsAhead`, `newLeaderWhoseClockIsAheadMakesNoHoldSeemOlder`, `halfOfTheAgeOfAHoldSurvivesARestartOfAllCoordinators`, `AdminClientTest.startThatReleasesNothingIsRejectedIfAHoldOfItsNameRemains`.

**Cost.** One reading of the clock for each append at a follower, and a pass over the holds for each action of the coordinators.
