# moves-5: the caches of changed keys filled a donor's heap

**Found by** a model testing the moves of 0.5.0. A throttled drain kept 250 moves open while clients inserted rows with keys of 1 KiB. The heap filled, and the server stopped answering.

**Cause.** Each open copy cached up to 8,192 changed keys. The limit counted neither bytes nor the other copies of the server.

**Fix.** `RecentChangesBudget` limits all caches of a server to 64 MiB. Past it the largest cache loses its older half, so a copy that is about to cut over keeps its own. The store has every
changed key, and a copy already fell back on it when its cache was incomplete. A key that was written twice also retained two copies of its bytes, and now retains one.

The report also proposed to cache only once a copy's scan has begun. The budget makes that unnecessary.

**Cost.** A copy whose cache was cut catches up by scanning the stored changed keys.

**Test.** `RecentChangesTest`.
