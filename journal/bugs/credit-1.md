# credit-1: inserts fail beside a drain under a low server rate

**Found by** a model that reran the script of another bug, without any fault.

**How it showed.** A drain had 250 open moves under `--server-rate 64KiB/s`, while two clients pipelined 500 inserts with keys of 1 KiB.
In 420 s, 540,833 writes were acknowledged and 4,167 failed. A pipeline waits for its slowest write, so the clients fell from 20,000 to 700 writes a second.
In a shorter run, each of 82 failures was `UNAVAILABLE shard 0 slows the writes to this chunk, ...`. Such a write is not applied, and can be retried.

**Cause.** The [credit of a scan](ledger-1.md) begins when its chunk has grown by 1 MiB, and grants three quarters of what that copy sends. [The manual](../../docs/internals/copies.md#changes-and-hot-rows)
describes that, and the error. But the scheduler serves the oldest copy first. A younger one that gets a file now and then does not count as queued for up to 32 s, and earns next to nothing.
One sent 7 kB in 24 s. So writes fail although they are far below the server rate, and although slowing them does not help the copy that is sending.

**Attempt.** A scan slowed no write while an older copy of its shard was scanning for the same recipient, unless its job's throttle was closed.

| Run, once each | Without the attempt | With it |
|---|---|---|
| `QueuedScanTest`: 600 inserts at a sixth of the server rate | 12 failed | None failed |
| The script | 82 of 278,000 failed in 35 s | 47 of 639,500 failed in 100 s, all on the oldest scan |
| A simulated drain of 8 chunks beside inserts at three times the server rate | 847 of 24,560 failed; ended after 1,220 s | The same |

`JobLivenessTest` and `StagedCopyTest` passed with it. No random seeds were run. It was not adopted, for two reasons:

- It does not end the failures. A write that exceeds the credit of the oldest scan until its timeout must either fail or be admitted, and admitting it lets inserts [outrun the scan](outrun-scan.md).
- By reading, it weakens promise 8. An older scan that is throttled by another job, or whose files keep failing, would exempt every younger scan for as long as it lasts.

**Second attempt, undone.** In a5db6a5a the other scans left their turns to the oldest scan that slows writes, and to copies that were catching up, and slowed no write meanwhile.
A model that tested it found window-1: beside eight inserters at twice the server rate, each waiting chunk grew for as long as all earlier ones took. Retryable errors are the lesser fault.

| Run | 0.6.0 | With preemption | With none while such writes exceed half of the sent bytes |
|---|---|---|---|
| The script, once | 552,044 acknowledged and 3,956 failed in 420 s | All 2.4 million in 194 s, with the fix below | Not run |
| Eight simulated drains, with inserts at a sixth to a third of the rate | 11 to 486 failed in each | None failed, and they took 1 to 48% longer | None failed in `QueuedScanTest` |
| The drain of window-1 | 62 to 82 s, four runs | Not ended after 100 and 190 s | Not ended after 100 s, twice, and 160 s, twice |

The last column's rule was meant to restore the behavior of 0.6.0 under such a load. It cut a simulated drain from 165 to 94 s. Why it failed on real processes is unknown.

**A second cause, fixed.** A pass over the stored changed keys read only as many keys as fit into one batch: six of 1 KiB at this rate. Most had been sent, so most requests carried two cursors and at most one row,
and earned no credit. The page now grows with the share of the keys that the pass skips, up to 256 KiB. `CopySenderTest.sparsePassSkipsMoreKeysThanFitIntoABatch` shows it.

## Fix

Each server keeps a `SharedCredit`. Every accepted batch of any copy adds three quarters of its bytes, and every write that a copy's own credit admits is also charged to it. A write that its own copy would
delay is admitted if that balance covers it. So a copy that waits for older ones spends what they have earned and not used, and all copies together still grow by at most three quarters of what is sent.
That is the difference from both attempts, which let a waiting copy grow without any bound. The balance stays within 1 MiB of zero.

| Choice, by reasoning | Why |
|---|---|
| The shared credit is a second source, and does not replace each copy's own | The own credit bounds the backlog at the freeze. A copy that has caught up, or whose last batch is on its way, cannot borrow. |
| A copy with a job's `--rate` cannot borrow | Faster copies would pay for writes that its own throttle can never send. |
| No scan is aborted when the credit is empty | The writes then exceed three quarters of the copy rate. The aborted chunk would be just as hot at its next move, and a drain would never end. |

**Limit.** Writes to moving chunks above three quarters of the rate at which their server copies are slowed, and can end `UNAVAILABLE`. Either they or the copy must yield.

**Tests.** Both cases of `QueuedScanTest` now require that no insert fails. The second had stopped showing the bug before this fix, for a reason that was not found. `HotChunksDrainTest`, which caught the second attempt, passes unchanged.
