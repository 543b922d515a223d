# resume-2: after a power cut, `status` calls the cluster new and hides the remedy

Fixed. No release had it.

**Found by** a model [checking the fixes of old disks](../decisions/check-0.8-old-disks.md), on real processes.

**How it showed.** All nodes lose power, and one of three servers does not return. `status` says "starting: the shards of a new cluster serve a few seconds after all their servers have started", and lists nothing under `Waiting for recovery`.
The manual's procedure then skips `recover --trust-disks`, which ends that outage. A single shard that has been silent since the coordinators started is called "forming" too, but keeps its remedy.

**Cause.** `HealthQueries.isForming` takes the sequence 0 of a missing report for a shard without a directive. The command line hides the remedies if all shards are forming.

**Fix.** For a shard that has not reported to this process, use its status in the topology.

**Test.** `ColdStartStatusTest` fails without the fix.
