# callers-4: Reads of an unavailable shard made writes to healthy shards end UNKNOWN

**Found by** a model testing the Java client. One client read a key of a dead shard each second, and sent about 15,000 increments a second to the others, which had moves and pauses. In 70 s about 2,000 increments ended `UNKNOWN`, and so did 49 to 74 of a second client. No write was lost or repeated. Release 0.7.0 has it too.

**Cause.** A client sent the sequence of its oldest pending operation as the floor, even that of a read. The healthy shards kept a record of every later write. Above 131,072 records a shard evicts its least recently used sessions, so it evicted all others first.

**Fix.** The floor is the sequence of the oldest pending write, as `data.proto` defines it. No format changes. The cost is one lookup for each operation.

**Test.** `ExactlyOnceTest.pendingReadDoesNotHoldTheSequenceFloor`.

## Not fixed

A pending **write** to an unavailable shard still holds the floor. `RecordEvictionTest` shows the eviction, and is expected to fail. Neither option was built, because each changes the protocol just before a release:

| Option | Obstacle |
|---|---|
| A floor for each shard | A pending write can follow its chunk to a shard whose floor has passed it. It would end `UNKNOWN` there, so the floor must be per range. |
| Evict the session with the most records first | It changes how an entry is applied, so it needs a cluster version. It protects only the other clients. |
