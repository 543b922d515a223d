# A job never ended while clients rewrote a few hot rows

**Found by** a model that recorded requests, without any fault.

**How it showed.** 16 clients each rewrote one row of 20 kB during a reshard at 256 KiB/s. After 90 s it still had 313 KiB left, and no write had been slowed.

**Cause.** The rewrite of a key in the backlog is free. If the key was sent while that write was in the log, the write listed it again, unpaid. So each batch earned credit and nothing spent it, and a hot set larger than a batch never caught up.

**Fix.** A write is charged again when it is applied, for what it has added beyond its price at admission. Once the balance is a page below zero, rewrites wait too.

The charge alone, as the report proposed, is not enough: a key that always has a write in the log stays listed, so its writes stay free and are never delayed.

**That was not enough.** The test failed after an unrelated change, and the old code then failed it at seven of ten sync delays: it had passed by luck. A key that was rewritten while a batch read its row stayed in the backlog for free,
and the batch still earned credit for it. A batch is now charged for the keys that it did not remove. All ten delays commit within 12 s.

**Cost.** While a shard sends a copy, its leader hashes each written key once more. Rewrites of hot keys can now be slowed, as the manual says. In the report's run, which now commits, 7 of 4,500 writes waited until they ended `UNKNOWN`.

**Test.** `StagedCopyTest.throttledReshardCommitsWhileEachHotRowHasAWriteInTheLog`.
