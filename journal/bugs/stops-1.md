# stops-1: A throttled reshard never committed while the leader changed every 3 s

**Found by** a model testing stops. A reshard of 500 kB at 256 KiB/s, beside inserts of 512 KiB/s, had a backlog of 28 MiB after 150 s. Without leader changes it committed in 31 to 69 s.

**Cause.** A new leader admitted the inherited catch-ups before its first lists, but only if its leadership was witnessed, and the witnesses answer those very lists. So each term began by deferring every catch-up. The donor then granted a new write credit, and dropped its cache of changes.

**Fix.** `JobDriver.admitCatchUps` runs without witnesses. It changes only which open moves send changes, so no safety rule depends on it. Opening, freezing and committing still need a witnessed leadership.
The report's trial, which ran all of `advanceJob` early, would have opened moves in a log that may have lost a stop.

**Test.** `JobLivenessTest.insertsDoNotOutrunTheCopy` had only faults of the shards' leaders. It now has `COORDINATOR_HANDOVER`.
