# Inserts that were faster than a job's throttle kept its scan from ending

**Found by** a model that recorded requests, without any fault.

**How it showed.** A reshard of 1 MiB at 64 KiB/s, beside 600 kB/s of inserts, was still scanning after 120 s, and all along forecast 16 s more. By calculation it needed 5 hours.

**Cause.** A scan reads the present rows, so its duration grows exponentially with the ratio of inserts to throttle. Writes were slowed only after it. The forecast's remainder was capped at the copy's first size.

**Fix.** `ScanCredit` slows the writes to a throttled copy that has doubled during its scan. A reshard's total is at least its remainder.

Rejected: charging from the scan's start, as the report proposed, would slow writes to every queued copy and to those that need no help. Scanning one snapshot slows none, but pins it for the whole scan and does not survive a change of leader.

**Cost.** Those writes are slowed earlier than before, but for a shorter time. The report's run now commits after 270 s, and its forecast ignores the inserts that are still to come. A new leader, or a gap of 2 s between batches, granted the doubling again, and only a job's throttle counted. [ledger-1](ledger-1.md) changed that.

**Test.** `SlowNetworkTest.throttledReshardCommitsBesideFasterInsertsAndReportsItsBacklog`.
