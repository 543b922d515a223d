# callers-1: One malformed read transaction ended servers

**Found by** a model testing the data API. A user with the role `reader` sent a read transaction of 6 MiB of nested protobuf groups. With `-Xmx512m` the leader exited with `OutOfMemoryError`, and the client's retries ended the next leaders. Release 0.7.0 refuses a frame of that size.

**Cause.** `FieldCounts` limits the fields of a frame, but `Operation.value` is `bytes`. `Transactions.isValid` decoded it first, which took 620 MiB, and looked for unknown fields afterwards. 3 million empty steps took 226 MiB.

**Fix.** `Transactions.parseTransaction` scans the bytes before it decodes them. It refuses unknown fields, which include all groups, and over 650,000 steps and watches. Servers and clients share that function.
A valid read could also repeat one key and ask for a small result, so that `ReadScheduler` admitted hundreds of decoded transactions. It now counts 128 bytes for each repeated step.

**The other `bytes` that a node decodes from a client**, by reading: the handshake's fields have at most 64 KiB, `served_manifest` has at most 1 KiB, and the rows of a `LOAD` are refused undecoded. The blocks that an operator's import or restore serves are decoded without such a scan, on worker threads.

**Tests.** `TransactionDecodingTest`, and `RequestPathTest.readTransactionsInTheStoreAreLimitedByTheirRepeatedSteps`.

**Cost.** A client scans each transaction once more; not measured. A server no longer serializes it again to find unknown fields.
