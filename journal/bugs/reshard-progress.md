# A reshard's progress fell from 97% to 75% during holds

**Found by** a model that ran a reshard beside the balancer, under holds.

**How it showed.** In the rebuilt case, 300 hot keys got half of 8,000 operations a second. Each hold of 4 s took the progress from 87 to 100% back to 76 to 82%, although about 2% of the rows had changed.

**Cause.** While a copy sends no changes, its donor has no list of the changed keys in memory. It reported the number of writes times their mean size, up to the size of the copy. One hot key made its whole copy count as not copied.

**Fix.** The donor keeps a `ByteSample` of up to 32 of the keys that have changed since the copy last caught up, and reports the lower of both estimates. The same holds now leave 98%. Progress still falls by the rows that must really be sent again.
The credit of writes keeps the old estimate, which errs toward slowing them. A replica that has restarted has no sample of earlier changes, and uses the old estimate for those.

**Cost.** One hash of the key for each write to a moving chunk, and up to 300 bytes for each outgoing copy that has had a write.

**A failed attempt.** The first sample hashed keys as their position does. The keys of a small copy have nearly the same position, so it had all of them or none. Its unit test had one copy of all positions, and passed. A real cluster that kept 90% after most of its rows had been rewritten showed it.

**Test.** `ReportedBacklogTest`.
