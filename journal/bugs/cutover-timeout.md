# cutover-1: A reshard whose cutover needs over 5 s never ended

**Found by** a model that [shortened the cutover](../decisions/reshard-cutover.md#what-stands-in-the-way) of large reshards. Its dense cluster needed up to 4.9 s for the `Prepare`s of 27,000 copies before those changes, and 1.6 s after them. A job may have 200,000.

**How it showed.** With fake shards whose `Prepare` takes 7 s, a job froze its range 16 times in 300 simulated seconds, and was still running. It waits for "the next attempt at the cutover, whose last ones timed out". Each freeze blocks the range's reads and writes for 5 s. The map does not change, and `abort` ends the job.

**Cause.** `StallMonitor` aborts a cutover after `MAX_FROZEN_MS`, whatever its size and progress. `JobBackoffs` counts the timeouts, but only delays the next attempt by 15 s. That attempt freezes all copies again, so it needs as long.

**Fix.** `CutoverLimit` counts the timeouts that no fault explains, in a record that outlasts the leader. At the tenth, after about three minutes, the leader logs an ordinary abort, which the audit log shows.
From cluster version 9 the job's `failure` says how many copies were late, and on which shards, and recommends smaller ranges. At version 8 only the abort's caller names the cause.

A timeout does not count if the leader has changed during the freeze, the witness shards have not accepted it, a shard of the job has no leader, or a donor reports a fault such as an unreachable recipient. The job outlasts those, as before.

| Option | Verdict |
|---|---|
| Extend a cutover while receipts arrive, or double its timeout | It would commit, but break the promise that no chunk stays frozen for 5 s. A recipient also reports only once it has prepared all its copies. |
| Pause the job, which keeps its copies | `--wait` would never return, and a resumed job needs as long. |
| End it as `failed` | Scripts that follow 0.7.0's manual wait for a reshard to be `committed` or `aborted`, and it would be a new action of the model. |
| **Abort it, with the cause** | Chosen. The model already allows an abort at any time. |

**Tests.** `CutoverTimeoutTest`. Without the fix, the job with `Prepare`s of 7 s was still running after 300 s. One with 4 s commits at the first freeze, and one whose donor reports a fault commits after more than ten timeouts. No real cluster was driven that far.

**Cost.** An overload that lasts for ten attempts discards the job's copies, where the job used to commit after it.
