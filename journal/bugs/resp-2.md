# resp-2: a step without its checksum made a whole shard unavailable

**Found by** a model testing the clients. A `writer` passed a transaction to `ShardfenceClient.execute`, and left `Step.checksum` unset. The write was acknowledged. The next `GET` marked the leader as damaged, and its rebuild the two other replicas.

**Cause.** The leader verified the operation's checksum, which covers the encoded transaction, and stored each step's own unverified.

**Fix.** The leader verifies every step that stores its value before it proposes the write, and answers `INVALID`. The operation's own checksum has matched by then, so a retry would carry the same step.
`execute` makes the same check, so that its error names the step.

Computing the checksum on the shard instead would have hidden a bit that flips in a router between its two checksums. Checking when the entry is applied would need a gate, and the log's own checksum already covers the way from the leader.

**Other fields that a client supplies.** The key, value and checksum of a plain write were verified already. The epoch, the map versions and the sequence floor are stored as sent: a shard cannot verify them, because they come from other shards,
and no public method lets a caller set them.

**Cost.** One more CRC-32C over a transaction's values on the leader. A row that 0.7.0 stored with a wrong checksum stays damaged.

**Tests.** `RequestPathTest.stepWithAWrongChecksumIsInvalid` and `JavaWritesTest.stepWithoutItsChecksumIsInvalid`.
