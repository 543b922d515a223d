# replicas-3: from term 8,388,608 on, a restart read wrong terms from the log

**Found by** a model that tested replication and storage. It raised the saved term of stopped coordinators, which a leader change every 3 s does in 291 days.

**How it showed.** After a restart the coordinators elected no leader, or exited with `integer overflow`. Shards use the same code.

**Cause.** `GroupLog` kept an entry's term and its tag in one `long`, which left 55 bits for the term. Since leadership ids, the term is in the high 32 bits. The files were always right.

**Fix.** The tags have an array of their own.

**Test.** `LogStoreContractTest.largestLeadershipIdsAndIndexesSurviveRestarts`, with ids and indexes up to `Long.MAX_VALUE`. It fails without the fix. `LargestTermTest` elects, commits and restarts a group across 2^23, 2^24 and near 2^31.

**Cost.** 24 instead of 20 bytes of memory for each entry.

**The other packed or narrowed counters,** by a search for shifts and casts:

| Counter | Largest value | Reached after |
|---|---|---|
| The term in a leadership id | 2^31 - 1, checked | 204 years of a leader change every 3 s |
| The term in the id of a call to a server | Wraps at 2^24 | Harmless: ids are only compared for equality, so a reply would have to be 2^24 terms late. |
| A replica's incarnation | 2^31 - 1 | That many starts |
| A log segment's number | 2^31 - 1 | 64 PiB of log on one node |
| The row version | 2^31 - 1 | That many backups |
| Copy and move ids of one history | 2^40 | 34 years of 1,000 moves a second |
| Log indexes, sequences and request ids | 2^63 - 1 | Never |
