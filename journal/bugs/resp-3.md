# resp-3: read-only transactions made all servers run out of memory

**Found by** a model testing the clients. A `reader` sent `WATCH`, `MULTI`, an `MGET` of 64 values of 1 MiB and `EXEC`, for one shard after another. With a heap of 512 MiB, the servers exited at the fourth, and again when they replayed their logs.

**Cause.** Every replica reads an entry's values before it applies the entry. It kept them until its next entry, and nothing limited the sum over a server's replicas.

**Fix.** A replica drops the values when it has applied the entry, and reads them under the server's `PrefetchBudget`, whether it leads, follows or replays. Sizes are unknown before the read, so an entry first reserves and reads up to 512 KiB and one value.
If that omits a value, it releases everything, and waits for 1 MiB for each key. Requests are granted in order while less than 32 MiB are reserved, so the peak is that and one entry of at most 95 values.

| Option | Why not |
|---|---|
| Only drop the values after the entry | Thirty replicas could still read 64 MiB each at once. |
| Always reserve 1 MiB for each key | One entry of 32 increments would take the whole budget. |
| Stop reading at the limit of the result | A comparison needs its value although it returns none, and the entry's outcome must not change within a cluster version. |
| Grant only what fits | The largest entry would need an empty budget, which one slow replica prevents. |

**The same mistake elsewhere.** `ReadScheduler` admitted 1,024 read transactions by the size of earlier results, although each may return 4 MiB. They now reserve their largest result, 128 MiB in all, which is 32 reads for the store's 16 threads. Found by reading.

**Cost.** An entry with over 512 KiB of values reads that part twice. While one with 32 MiB or more is being read, the server's other entries that need values wait.

**Tests.** `RequestPathTest.replicasShareOneBudgetForTheValuesOfTheirEntries`, `replicaThatStopsApplyingReturnsItsShareOfTheBudget` and `readTransactionsInTheStoreAreLimitedByTheirLargestResults`; `EntryReadsTest`.

## Not fixed

Each replica still keeps up to 4 MiB of large results for retries, in the heap. They [expire](known-26.md) within 4 minutes, which bounds how long the memory is taken, but not its peak.
One `GETDEL` of 1 MiB on each of 40 replicas left 40 MiB. By calculation, 500 replicas can fill the default heap of 2 GiB. That was not run on real processes.

| Option, not built | Why not |
|---|---|
| Drop results when the server's memory is short | They are replicated state, so replicas would differ. |
| A lower limit for each shard | One result can have 1 MiB, so the sum still has no limit, and more retries [end `UNKNOWN`](resp-6.md). |
| Keep the values only in the store | It is the fix, but needs a new stored format, and reads from the store for retries and moves. |

`RequestPathTest.replicasShareOneBudgetForTheResultsThatTheyKeep` is expected to fail.
