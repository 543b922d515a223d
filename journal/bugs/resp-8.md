# resp-8: a WriteBatch may delete only 512 keys

**Found by** a model testing the clients. A batch of 513 deletes was `INVALID`, against a limit of 1,024 keys.

**Cause.** An unconditional delete is a `SET` and a `DELETE`, so that an absent row matches, and the limit counted both.

**Fix.** `Transactions.findViolation` counts that pair once. A flag in `Step` would have needed a new log format, and a client that knows the cluster version. A shard still refuses over 1,024 steps below version 9, as a leader of 0.7.0 would refuse the retry.

**Test.** `DataLimitsTest.batchDeletes1024Keys` and `TransactionLimitsTest`.

**Cost.** An entry can have 2,048 steps. A deleted key is still sent twice, so a batch at every limit at once, with 1,024 watches and about as many deletes of 1 KiB keys beside 3 MiB of values, can exceed the 6 MiB of an encoded transaction. It is then `INVALID`, with both sizes in the error. The manual lists that limit, because a higher one would change the largest frame that a server accepts.
