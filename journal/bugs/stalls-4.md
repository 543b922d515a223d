# stalls-4: A job never ended while two shards' leaders could not reach each other

**Found by** a model that audited the code, and shown on real processes by another.

**How it showed.** With one link cut, a reshard or drain had moved nothing after 150 s, and named no wait. Every group had a quorum.

**Cause.** A copy runs from leader to leader. After each timeout the sender asked a follower, which named the same leader, and that answer also cleared the wait reason.

**Fix.** `SilentLeader` notices that a node has answered no copy of this server for 4 s of failed requests, while its followers still name it. The donor then hands over.
An ordinary handover would be undone after 3 s, so a new signal makes the successor ignore the preferred leader for a minute. A successor that is cut off too hands
over in turn. Elections are unchanged, and any of them was safe before, so no model changed.

Rejected: forwarding by a follower would not carry table files, which the recipient's leader fetches from the donor. A change of the preferred leader by
the coordinator would need a rule for when to undo it.

**Cost.** While the link stays cut, a long job loses several seconds and two handovers each minute. A donor of several replicas, none of which reaches that leader, still waits, and says so. One of a single replica takes [a detour](../decisions/suspicions-coordinator.md).

**Test.** `PartialPartitionTest.reshardEndsWhileItsShardsLeadersCannotReachEachOther`.
