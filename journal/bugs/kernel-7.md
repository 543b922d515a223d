# kernel-7: `health --strict` passed while a shard refused every row

**Found by** a model testing the replication and the scrub.

**How it showed.** A scrub had marked a shard's whole range undecided. 1,000 of 1,000 reads failed, and `health --strict` exited 0. A `node remove` waited for that dispute without saying so.

**Cause.** `HealthQueries` judged a shard by its members, and never read the disputes in its report.

**Fix.** A shard with a dispute that blocks reads, or with an [incomplete range](known-12.md), is a problem with `refuses_rows` (at first a severity: see [callers-2](callers-2.md)). `health` fails, `status` and the page say "partly unavailable",
and a removal names the dispute as its wait. The shard's spare replicas are counted as before, so `node can-restart` does not block the repair of a machine.

**Test.** `ScrubTest.withoutAMajorityNothingIsDiscardedAndStatusSaysSoUntilACleanPass`. The removal's text has no test.

**Cost.** `health` also fails in the seconds in which a difference is only suspected.
