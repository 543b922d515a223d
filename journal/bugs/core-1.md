# core-1: A timed hold ended early after a change of leader

**Found by** a model that tested the core.

**How it showed.** A leader whose clock was 9 s slow placed a hold with `release_after_ms` of 10 s. Its successor released it after about 1 s.

**Cause.** The age was a difference of cluster times, and that time jumps forward to a new leader's clock. If all clocks were stepped, the jump had no bound.

**Fix.** `HoldExpiry` measures the age on the leader's monotonic clock, and logs it every 500 ms. A successor continues from the logged age, which is a lower bound.

Rejected: a margin of 10 s does not cover stepped clocks. Timing from each process's first sight of the hold needs no entry, but never ends a hold while coordinators keep restarting.

**Cost.** Two small entries a second while a timed hold exists. Time without a leader does not count, and each change of leader adds up to 0.5 s. A timed hold of 0.5.0 starts again from 0 at the upgrade.

**Test.** The three `timedHold` tests of `CoordinatorFaultsTest`.
