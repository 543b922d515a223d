# Reads with a byte limit, and no answer from the size samples

## One `DEL` ended every replica

`DEL` of 1,500 rows of 1 MiB is an entry of a few kilobytes. Preparing it read all 1,500 values into a heap of 2 GiB, so on 0.3.0 all three servers exited.

| Option | Verdict |
|---|---|
| Limit the keys of an entry | Does not help a log that already holds such an entry. |
| A second store call that tests existence | Leaves catch-up batches, whose rows may have grown since their sizes were noted, and batches of `GET`. |
| **A byte limit on every `read`** | Chosen. A value beyond it is reported as present and omitted, and 0 tests existence. A catch-up batch ends there, and a `GET` is queued again. |

The same `DEL` now takes 0.3 s (busy machine). The logic thread copies at most 4 MiB from the cache in one call, because bounded memory alone would still have stalled it.

## Samples decided whether rows exist

A chunk without a size sample was taken to be empty. With the samples removed in a test, `SET NX` overwrote a row, `DEL` left it, and a move did not copy it. No checksum or scrub covers the samples.
Scrubbing them would have found that up to a week late, so the shortcut is gone: writes, copies, scans and deletions ask the store.

The cost, for a drain and rebalance of 200,000 chunks on three servers, about 140,000 moves. The machine was busy, so these are the servers' CPU seconds, at commit 1a8f94c and its parent:

| Chunks | Before | After |
|---|---|---|
| Two rows each on average | 130 | 131 |
| Empty | 59, 57, 59 | 107, 101, 106 |

So an empty chunk now costs nearly as much as a tiny one. Two ways to win that back were tried on later commits, and not kept:

| Trial | Result |
|---|---|
| Skip the donor's range deletion if there is no sample | 91 and 89 s against 102 and 101. A lost sample would leave rows on the disk for ever. |
| If there is no sample, prove the chunk empty by a cache-only seek on the logic thread, and open no snapshot | Expected to remove most of the cost. In one paired run it took 114 s against 80, and the moves 42 s against 24. The cause was not established. |
