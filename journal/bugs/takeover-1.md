# takeover-1: a drain took 34 s instead of 1 s beside idle shards whose disks hung

**Found by** a model that [checked the takeover](../decisions/check-0.8-takeover.md). It broke no promise.

**How it showed.** Syncs hung on the three servers of nine idle shards, which went on reporting. A healthy shard of 10 chunks was drained while the leader stepped down every 3 s. That took 34 and 37 s.

**Cause.** An idle shard needs no list from a new leader, so nothing showed that it could not apply one. A move to it held its chunk for the 10 s of the stall timeout, and the chunk could then go to the next such shard. The servers' heartbeats reported the hang, but no choice of a recipient read them.

**Fix.** `RecipientHealth` counts a shard as unfit while the servers that report a stall leave it no quorum. `StallMonitor` aborts a move to such a shard after 2 s, if it has copied nothing yet. That is needed too, because an idle disk shows its hang only after the move's directive.

**Rejected,** by reading: to use the shards that leave a list unacknowledged. Each leader finds those anew, after 2.5 s.

**Tests.** `StalledRecipientTest`, whose drain was still running without the fix. On real processes the drain took 3.2 and 2.9 s.

**Cost.** Three look-ups for each recipient that is considered. A move that has made progress still waits for 10 s.
