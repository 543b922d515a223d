# connectors-4: a RANGE of 21 keys shows half of a transaction

**Found by** a model testing the clients. A transaction moved a marker between the ends of a tag with 20 values of 100 kB. Of 511 replies of a `RANGE` without values, 243 had both markers or neither.

**Cause.** A page ended at 256 KiB of stored rows, whatever the reply carried, and each page had its own snapshot. With `WITHVALUES`, the store's own bytes of each row counted too.

**Fix.** `KeyScans` fills a page by the bytes of the reply, with up to 32 store calls on one snapshot. If the page is not full by then, the replica retains the snapshot, and the next query continues on it with a timeout of its own.
If a failover or a move has lost the snapshot, `TagRange.Pager` drops that instant's rows and reads them again, up to 8 times.

| Option | Why not |
|---|---|
| One query reads until its page is full | 10,000 rows of 1 MiB are 10 GiB, far beyond a timeout of 1.8 s. |
| The store skips the values | They share their blocks with the keys, so the disk reads them anyway, and their checksums would go unchecked. |
| Compare the tag's change count after the last page | A listing of a busy tag would never succeed. |

**Test.** `RangeInstantTest` and `RangeRestartTest`.

**Cost.** A query can read 32 times as much as before. A client that gives up leaves a snapshot open for 30 s, and a replica retains at most 1,024.

**Compatibility.** Nothing is stored, so there is no gate. A server of 0.7.0 ignores the two fields, and a client of 0.7.0 sends neither. A range that involves either can still join several instants, as in that release.
