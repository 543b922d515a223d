# stock-3: one large `{tag}` made every `SCAN` time out

**Found by** a model testing stock clients. With a million rows under one tag, Jedis timed out at the same cursor for ever, although its `MATCH` excluded them all.

**Cause.** A tag's rows share one position, and a reply cannot end within a position. The router read them all to match each key.

**Fix.** A position's rows are in key order, so the router seeks to the literal prefix of the pattern, and leaves the position after the last key that has it. That costs nothing.

**The second fix.** A pattern whose prefix does not exclude the tag's rows still read them all in one call. To resume among them takes a key of up to 1 KiB, and a cursor has 53 bits.
After 1,000 rows of one bucket, the router now keeps that key, and returns a handle: 16 bits of its node id, 36 random bits, and a flag. Another router asks that node for the key.
The cursors at the start of a bucket are unchanged and need no state. The 1,024 slices of a bucket are deleted.

| Option | Why not |
|---|---|
| A cursor that counts the tag's rows | A deletion shifts the rows, so the scan would miss one. |
| Keep the key in the router, without the lookup | A cursor would fail behind a load balancer. |
| Begin the tag again where the key is unknown | `SCAN` promises each key exactly once. |
| Return one of 1,024 slices in each call | A slice is a hash of the key, so each call still reads all rows. |
| Order a position's rows by a hash of the key | It rewrites every stored row. |

This design was first rejected, because the cursor seemed to have only 10 spare bits. With a flag, a handle needs no position and has 52.

**Cost.** Such a cursor expires with its router, as an error. It meets a new handle of that router with a probability of at most 2^-22. A router keeps up to 16 MiB of keys, and a lookup on another router takes one round trip.

**Tests.** `RespCommandsTest.scanSkipsTheKeysOfATagThatLackThePrefixOfItsPattern` and `oneScanCallReadsOnlyAPartOfALargeTag`; `LargeTagScanTest` on real processes.
