# credit-1: inserts fail beside a drain under a low server rate

**Found by** a model that reran the script of another bug, without any fault.

**How it showed.** A drain had 250 open moves under `--server-rate 64KiB/s`, while two clients pipelined 500 inserts with keys of 1 KiB.
In 420 s, 540,833 writes were acknowledged and 4,167 failed. A pipeline waits for its slowest write, so the clients fell from 20,000 to 700 writes a second.
In a shorter run, each of 82 failures was `UNAVAILABLE shard 0 slows the writes to this chunk, ...`. Such a write is not applied, and can be retried.

**Cause.** The [credit of a scan](bug-ledger-1.md) begins when its chunk has grown by 1 MiB, and grants three quarters of what that copy sends. A copy builds one file at a time,
so several scans share the server's files. One that gets a file now and then did not count as queued for up to 32 s, and earned next to nothing.
One sent 7 kB in 24 s. So writes fail although they are far below the server rate, and although slowing them does not help the copy that is sending.

**Fix.** The copy for which writes wait gets the rate. Other scans leave their turns to the oldest scan that slows writes, count as queued at once, and so slow none.
Under a server rate, scans that have doubled also wait for a copy that is catching up. [The manual](../docs/copies.md#changes-and-hot-rows) has the rules.
Each copy's writes stay within three quarters of its own batches while it is first, so it ends, and then the next one is first. A copy that fails, or that its job throttles, holds up no other.

**A second cause.** A pass over the stored changed keys read only as many keys as fit into one batch: six of 1 KiB at this rate. Most had been sent, so most requests carried two cursors and at most one row,
and earned no credit. The script's clients fell from 7,500 to 1,400 writes a second, and 46 more writes failed. The page now grows with the share of the keys that the pass skips, up to 256 KiB.

| Tried | Result |
|---|---|
| A scan slows no write while an older one of its shard scans for the same recipient | The script still had 47 failures in 100 s, all on the oldest scan, which had only a share of the rate. A throttled older scan would have exempted all others. |
| Only a catch-up that has used up its credit preempts scans | 22 failures in 50 s. A catch-up with credit left took three quarters of the rate from a scan that slowed writes. |
| A copy that has used up its credit gets every second turn | No test showed a gain, because catch-ups already share the window. Dropped. |
| One credit for the whole server | Not built. By calculation the script's clients would be limited to the server rate divided by the number of slowed scans. |

| Run, once each | 0.6.0 | With the first fix |
|---|---|---|
| The script, 420 s at 300 times the server rate | 552,044 acknowledged, 3,956 failed | 2,329,455 acknowledged, 48 failed |
| Eight simulated drains, with inserts at a sixth to a third of the rate | 11 to 486 failed in each | None failed |

**Cost.** More writes are admitted, so jobs have more to copy. Those drains took 1 to 48% longer. With a first version of the fix, one beside inserts at three times the rate took 1,248 s instead of 677.
As before, a queued scan's chunks grow without a limit, so a drain's duration grows quickly once all inserts together exceed the server rate. Writes to one chunk above the rate still fail.

**Tests.** `QueuedScanTest`, and `CopySenderTest.sparsePassSkipsMoreKeysThanFitIntoABatch`.
