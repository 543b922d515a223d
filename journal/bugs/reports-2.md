# reports-2: one coordinator's wrong clock opened the daily windows

**Found by** a model checking earlier reports against 0.5.0. A leader whose clock was 8 hours ahead committed 384 moves outside the window.

**Cause.** `Balancer.isWindowOpen` read the leader's own clock.

**Fix.** It reads the time that `ClusterClock` trusts. The first attempt used the plain median of the clocks, and the test still failed: after a step of the leader's clock, the measured offsets are stale until the next heartbeat.

**Cost.** After a step of most clocks, the windows follow within 10 minutes or at the next election, as the cluster time does.

**Test.** `CoordinatorFaultsTest.wrongClockOfTheLeaderOpensNoDailyWindow`.
