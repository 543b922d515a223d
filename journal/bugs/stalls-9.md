# stalls-9: `abort` of a removal exceeded its `--timeout`

**Found by** a model testing stalls, on real processes.

**How it showed.** With a late reply and a locked cluster file, `abort --timeout 10s` took 10.8 s.

**Cause.** The lock and the query for the file's update had 2 s each, whatever time remained.

**Fix.** They share 4 s, or the rest of the timeout if that is less. The same case takes 9.1 s.

**Tests.** `MembershipCommandsTest.abortWaitsForTheClusterFileOnlyWithinItsTimeout`.

**Cost.** After a late reply the `leaving` mark may stay, with a notice. Since operator-4 it no longer keeps a member from starting.
