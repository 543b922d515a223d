# history-6: a late coordinator makes the servers delete every replica

**Found by** a model testing restores of volumes. One of five coordinators had its snapshot 20 topology versions after the others, and stayed down while a shard moved to other servers.
It then started, cut off from its peers for 6 s. All three servers deleted their replica, and 0 of 500 rows were readable.

**Cause.** Any follower relayed its applied topology to a server with a lower version, and a server compared only versions. The [rollback guard](../decisions/rollback-guard.md) passes lost versions that a *server* holds, and no server had seen these.

**Fix.** Two rules, of which the model needs both:

- A follower relays only while its log matches a leader's. A check at the server alone would admit a lost placement that follows the server's own.
- A topology travels with its sender's decisions, and a server refuses one that lacks its own last placement decision. Without it, rolled-back coordinators that run 20 commands before the servers start undo a placement too.

A client can still read the lost topology from that coordinator, because clients must get one without a quorum. A later, older reply now starts the linearizable check that a disconnect starts.

**Wrong guess.** My first test raised the version after the rollback was logged. Commands are rejected by then, so the second rule matters only before a server's first heartbeat.

**Cost.** While the coordinators have no leader, a server learns no topology. A topology carries up to 4 decisions.

**Tests.** `LostTopologyTest`, `RollbackCheckTest`, `topologies.pml`.
