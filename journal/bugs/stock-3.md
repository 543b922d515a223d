# stock-3: one large `{tag}` made every `SCAN` time out

**Found by** a model testing stock clients. With a million rows under one tag, Jedis timed out at the same cursor for ever, although its `MATCH` excluded them all.

**Cause.** A tag's rows share one position, and a reply cannot end within a position. The router read them all to match each key.

**Fix.** A position's rows are in key order, so the router seeks to the literal prefix of the pattern, and leaves the position after the last key that has it. That costs nothing.

**What remains.** A pattern whose prefix does not exclude the tag's rows still reads them all in one call. To resume among them takes a key of up to 1 KiB, and a cursor has 53 bits.

| Option | Why not |
|---|---|
| A cursor that counts the tag's rows | A deletion shifts the rows, so the scan would miss one. |
| Keep the key in the router | A cursor would be valid only on one router, until it restarts. |
| The same, and begin the tag again where the key is unknown | `SCAN` promises each key exactly once. The cursor also has only 10 spare bits, so two scans would share a key, and one would miss rows. |
| Return one of the cursor's 1,024 slices in each call | A slice is a hash of the key, so each call still reads all rows. |
| Order a position's rows by a hash of the key | It rewrites every stored row. |

**Test.** `RespCommandsTest.scanSkipsTheKeysOfATagThatLackThePrefixOfItsPattern`.

**Expected to fail.** `RespCommandsTest.oneScanCallReadsOnlyAPartOfALargeTag`.
