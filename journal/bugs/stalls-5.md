# stalls-5: A reshard with many changed keys never ended while its donor's leader changed

**Found by** a model that tested moves.

**How it showed.** After 1.2 million keys had changed during a pause, and with a handover every 3 s, a reshard beside a stream of small writes still ran after 180 s.

**Cause.** Only the leader cached changed keys, from the start of its term. The recipient's cursor was older than each new leader's cache, so that leader passed over all stored
changed keys to find the few new ones. A pass outlasted a term, and so ended before the next leader's cache too.

**Fix.** Every replica keeps the cache while the copy catches up, within the server's budget for these caches.

Not tried: an index of the stored changes by their number. It would also survive restarts, but needs a read or a second record for each write, and a new format.

**Cost.** Followers spend up to about 1 MiB of heap for each copy of short keys that catches up. A pass is still repeated if its last leader has restarted since it began,
or if more than 8,192 keys change during it.

**Test.** `ShardReplicaTest.newLeaderSendsTheLastChangesWithoutAPassOverAllChangedKeys`.

## Leaders that keep restarting

A restart empties the cache, so the passes repeated until one ended under a replica that has run since it began.

**How it showed.** The same script, with `kill -9` and a restart of the donor's leader as soon as the cluster was healthy again, every 10 s on a busy machine. All bytes were sent after 30 s.
The reshard committed after 164 s and 16 restarts. Writes and stops are not affected.

| Attempt | Result |
|---|---|
| Pages of up to 4 MiB for a pass that skips most keys | It committed after 155 s and 12 restarts, so it was dropped. Each was run once. |
| Generations of changed keys, so that a later pass reads only the newer ones | Built for 0.6.0, and dropped after [a simulation](../decisions/suspicions-coordinator.md) that was too small to show the fault. It should fix it, but changes the stored copies and needs a new entry in the log. There was no time to test that upgrade for 0.6.1. |

**Fix.** While a copy catches up, every replica also writes each change into a `ChangeRing` of 65,536 slots in its store. A leader whose cache is empty reads the changes that follow the recipient's cursor from there, in order.
So one pass suffices if fewer changes than that arrive during it, however often the leaders restart.

It was chosen over generations because it needs no log entry and no state in the copy. Each slot names its change, so a missing or overwritten slot only leads back to the pass, and replicas whose rings differ, as after an upgrade, do no harm.
An index by number without a limit would grow with every rewrite of a hot key, for as long as a reshard stays caught up.

**Cost.** One more store write for each change of a copy that catches up, beyond its first 4,096. Ordinary moves never reach that.

**Test.** `CopySenderTest.restartedLeaderSendsTheLastChangeWithoutAPassOverAllChangedKeys`. The seeded runs use a small ring, and have a probe for its reads. The script with a million keys was not run again.
