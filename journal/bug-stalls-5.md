# A reshard with many changed keys never ended while its donor's leader changed

**Found by** a model that tested moves.

**How it showed.** After 1.2 million keys had changed during a pause, and with a handover every 3 s, a reshard beside a stream of small writes still ran after 180 s.

**Cause.** Only the leader cached changed keys, from the start of its term. The recipient's cursor was older than each new leader's cache, so that leader passed over all stored
changed keys to find the few new ones. A pass outlasted a term, and so ended before the next leader's cache too.

**Fix.** Every replica keeps the cache while the copy catches up, within the server's budget for these caches.

Not tried: an index of the stored changes by their number. It would also survive restarts, but needs a read or a second record for each write, and a new format.

**Cost.** Followers spend up to about 1 MiB of heap for each copy of short keys that catches up. A pass is still repeated if its last leader has restarted since it began,
or if more than 8,192 keys change during it.

**Test.** `ShardReplicaTest.newLeaderSendsTheLastChangesWithoutAPassOverAllChangedKeys`.
