# Independent check of transactions, counters and RANGE

The check was made by a model that did not write this code.

## Promises

| Promise | Checked by |
|---|---|
| An increment or a transaction applies at most once, and whole, through retries, moves, splits and failovers | Reading, real processes |
| `UNAVAILABLE`, `OVERLOADED` and a null reply to `EXEC` mean that nothing was applied | Reading, real processes |
| `MGET` within a tag, and a short `RANGE`, read one instant | Reading, real processes |
| `RANGE` returns each key that exists throughout exactly once, in both directions | Reading, real processes |
| Every copy catches up, however hot its rows are | Simulator: [broken by large transactions](../bugs/large-transactions-block-a-freeze.md), and fixed |
| `DBSIZE` is exact for a small cluster, and within a few percent otherwise | Simulator: [wrong after `shard add`](../bugs/row-count-of-added-shards.md), and fixed; 80 shards are within 6% |

Reading found no way to apply a transaction twice or in part. The likeliest were the two paths on which a router sends a transaction again under a new sequence: a result that lacks reply space, and merged commands whose result is too large.
Both refusals are recorded in the log, so no earlier attempt can apply after them. `ClientReplies` also turns a large result into a refusal, after the write has applied, but it compares the same size with the same limit as the log did.

## Real processes

The new case `tag-transactions` of `python3 -m regressions` runs transfers, pipelined increments, swaps with `SET GET` and paged reads on three tags. It makes four reshards, and kills or pauses the leader of a donor or a recipient
as each begins. It also splits every chunk, and ends with a kill of all three servers. Each transfer writes a record, from which the final balances are recomputed.

| Build | Result |
|---|---|
| 5144551e | Passed: 1,034 transfers and 6 refused ones, 11,156 increments and 50 unknown ones, 1,735 swaps, 1,184 reads of all balances, 82 paged reads of 2,500 rows |
| 5144551e, but a retry of an applied transaction runs again | Failed: two swaps returned the same value |
| 89cd702b, with the fixes | Passed: 634 transfers, 6,481 increments and 17 unknown ones, 1,118 swaps, 602 reads of all balances, 73 paged reads |

An unknown increment can hide a repeated one, so the transfers and swaps are the stricter checks. Not run on real processes: the Java client, `RANGE` under memory pressure, and reads during a restore.

## Replaced tests

The comparison is with c4d7cc2f. A verdict without a run comes from reading the difference.

| File | Change | Verdict |
|---|---|---|
| `Quiescence` | Subtracted one record for each shard whose scrub cursor had a key | **Weaker, and replaced.** It read the cursor in memory, which is stored only with the next commit. Until then one leaked record made the counts equal, and the check ends at the first match. It now ignores only the scrub field of a stored checkpoint. `QuiescenceTest` covers both states. |
| `TransactionTest` | A retried `SET GET` returns its value, where it was `UNKNOWN` | Stricter. A new case keeps the old assertion for a dropped value. The malformed step is now a `WATCH`, because `GET` has become valid. |
| `TransactionCommandsTest` | A second key of the tag, `INCR` and 65 commands are no longer refused | As strict: each refusal has a replacement at the new limit. |
| `RespCommandsTest`, `refusals.py` | The unsupported command is `APPEND` | As strict |
| `RespFuzzTest` | Masks the figures and the length of `INFO` when it compares two runs | As strict for the commands that it had, apart from those figures, which depend on time |
| `UnknownFieldsTest`, `ShardReplicaTest` | New message shapes | Same assertions |
| `FakeKeyspace` | Runs the product's `TransactionRun` | No longer independent of it. `ValkeyDifferentialTest` is the independent check. |
| `S3StoreTest` | Four new tests, and a shared builder | Stricter; the old assertions are unchanged |
| `S3Stub` | A queue of refusals | Unchanged while the queue is empty, as it is in the old tests |
| `S3BackupTest` | Runs with three kinds of bucket | Stricter; the first is the old test |
| `PinnedRowsTest` | `readPage` has lost its version argument, which was 0 | Same assertions, and the request's default is 0 |
| `RowFormatTest` | `decodeVersion` takes a `ByteBuffer` | Same assertions |

After the fixes, `TransactionTest`, `CopySenderTest`, the three new simulator tests and the seeds 37 to 48 passed. The other files of this table passed in the full run of `scripts/test` on 5144551e.
