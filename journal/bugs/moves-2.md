# moves-2: the scrub misses a row whose stored position is wrong

**Found by** a model testing moves, on real processes.

**How it showed.** One bit of a row's stored position was flipped on one replica, under valid block checksums. The scrub was clean, and that replica answered "not found".

**Cause.** The digest covered the user's key and value, but a lookup also uses the position. An export copied the store's key unread, so a move gave the
row to every replica of the recipient. A copy through the log recomputed the position, and could thereby overwrite a newer value of the key.

**Fix.** A digest counts the rows whose position is not that of their key. A step with such a row is never clean, and a digest with one outvotes nobody.
Both kinds of copy check each row, send nothing, and mark the replica damaged, so that another one supplies the rows.

**Rejected.** Hashing the position misses a row that a rebuild has given to all replicas, and lets two wrong replicas outvote the right one.
Marking a replica damaged in the scrub would stop a shard whose replicas all have the row, for one row.

**Cost.** One XXH64 of each key in a step and in a copy; not timed. A shard whose replicas all have such a row stops serving when a copy reads it, as for a wrong checksum.
A copy cannot notice a row that the flipped bit has moved out of its chunks: only the scrub finds that.

**Tests.** `ScrubTest.replicaWithARowAtAWrongPositionIsRebuilt` and `wrongPositionOnMostReplicasIsAConflictAndOutvotesNone`,
`StagedCopyTest.rowAtAWrongPositionIsCopiedFromAnotherReplica`, `MoveTest.rowAtAWrongPositionIsDamageAndIsNotCopied`.
