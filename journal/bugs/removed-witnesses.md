# `node remove` ended before a commit witness was replaced (fixed)

**Found by** a model reading the conditions under which a server leaves. `node remove --wait` returns when the server may be shut down.

**Cause.** A server left once it had no replica. Shard leaders replace a leaving witness at their next audit, up to a second later, and beside a dead replica that change needs an old witness.
So if both witnesses of such a shard left in one command and were shut down at once, the shard stopped until `recover --trust-disks`. No write was lost.
It needs servers that have no replica to move, because a move outlasts the replacement. A removed server that keeps running still replies, which hid the fault in a first run on real processes.

**Fix.** A server does not leave while the recent health of any shard names it as a witness.

A shard without a leader delays no removal: it may never return, and the removal of a healthy server would wait with it. Its replicas then need each other, or `recover --trust-disks`.

**Test.** `CommitWitnessFaultTest.removedWitnessesMayBeShutDownBesideADeadReplica` failed in three of its four seeds before the fix.
