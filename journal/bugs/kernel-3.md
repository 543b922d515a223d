# kernel-3: a catch-up committed one replica's wrong values, and deleted the two right ones

**Found by** a model testing the core, on processes.

**How it showed.** After a reshard's scan, one follower of the donor lost 20 counters of 10000. `INCRBY 5` was acknowledged as 10005. That follower stored 5, became the leader, and the commit made 5 the value on every replica.

**Cause.** The leader alone read the changes, and compared them only with its own records of them. Those agree with a value that was computed from a wrong row.

**Fix.** The donor issues its receipt only when a follower has the same [hash of the changes](../decisions/change-confirmation.md). Otherwise the copy restarts, and the scrub rebuilds the wrong replica. It needs cluster version 9.

**Tests.** `WrongChangeTest`, in which one case switches the hash off and gets the wrong commit, and the races `unconfirmed-changes` and `receipts-without-hash` of `changes.pml`. The script now ends with 10005 everywhere, and one replica rebuilt.

**Cost.** In the simulator the median freeze under continuous conditional writes grew from 4.5 to 4.8 ms. See the decision, also for the first, slower version.
