# origin-1: an empty coordinator relays the heartbeat of an earlier creation

**Found by** a model testing the fix of [history-8](history-8.md), with [origin-2](origin-2.md) and [origin-3](origin-3.md). A refused server kept running, a coordinator restarted on an empty disk, and the leader logged the permanent rollback.

**Cause.** The creation id was compared for each connection, but a relay crosses several. A refused server is cut off, so it floods every heartbeat, and an empty node accepts everyone.

**Fix.** A relay carries its source's id, at a cost of 9 bytes.

**Test.** `LostTopologyTest.emptyCoordinatorRelaysNoHeartbeatOfAnEarlierCreation`.
