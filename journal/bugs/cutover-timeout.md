# cutover-1: A reshard whose cutover needs over 5 s never ends

**Open.** Its test is expected to fail.

**Found by** a model that [shortened the cutover](../decisions/reshard-cutover.md#what-stands-in-the-way) of large reshards. Its dense cluster needed up to 4.9 s for the `Prepare`s of 27,000 copies before those changes, and 1.6 s after them. A job may have 200,000.

**How it shows.** With fake shards whose `Prepare` takes 7 s, a job froze its range 16 times in 300 simulated seconds, and was still running. It waits for "the next attempt at the cutover, whose last ones timed out". Each freeze blocks the range's reads and writes for 5 s. The map does not change, and `abort` ends the job.

**Cause.** `StallMonitor` aborts a cutover after `MAX_FROZEN_MS`, whatever its size and progress. `JobBackoffs` counts the timeouts, but only delays the next attempt by 15 s. That attempt freezes all copies again, so it needs as long.

**Proposed fixes,** neither tried. Abort the job after a few timeouts in which all its shards answered, with an error that recommends smaller ranges. Or extend a cutover while receipts still arrive, which breaks the promise that no move stays frozen for 5 s.

**Test.** `CutoverTimeoutTest` accepts either end of the job. Its control, with `Prepare`s of 4 s, commits at the first freeze.
