# kernel-1: a move lost acknowledged writes of undamaged keys

**Found by** a model testing the core, on processes.

**How it showed.** One follower of a reshard's donor lacked 40 rows, which users then deleted, so all replicas were equal again. When that follower became the leader, 17 to 19 of the last 100 `SET`s were lost in the commit.

**Cause.** A `DEL` counts as a change only if the replica has the row. The follower's numbers were 40 lower, and it skipped 40 changes after its predecessor's cursor.

**Fix.** The cursor has its sender's [hash of the changes](../decisions/change-confirmation.md), and a new leader resumes only if it had the same one. Otherwise the copy restarts. It needs cluster version 9.
The scan's first batch had the same fault with a count that was too high, and now takes the lowest of its readers'. That was found by reading, and has no test of its own.

**Tests.** `WrongChangeTest.leaderThatCountedFewerChangesDoesNotResumeAtItsPredecessorsCursor`, and the race `unverified-cursor` of `changes.pml`. The script now ends with all 700 rows, after one restart of the copy.
The simulator had never let a write meet a wrong row. It now can, and it compares the hashes of all other replicas after every entry.

**Cost.** See the decision.
