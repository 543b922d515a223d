# operator-4: `local up` omitted a node whose removal was unfinished

**Found by** a model testing the operator's commands, on real processes.

**How it showed.** After all processes were killed during a paused removal, 3 of 4 shards waited for the omitted server.

**Cause.** The `leaving` mark was taken to mean that the node had left, but it is written when the removal begins.

**Fix.** `local up` asks the leader, and starts the leaving nodes that are still members. A leaving coordinator with a data directory starts before that,
because the quorum may need it, and is ended if it has left.

**Tests.** `MembershipCommandsTest.localUpStartsANodeWhoseRemovalIsUnfinished`.

**Rejected.** Starting every listed node. A removed one would recreate its data directory under the old id, which its successor then refuses.

**Cost.** Leaving servers start only after the coordinators' election.
