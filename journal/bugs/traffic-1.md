# traffic-1: one lagging coordinator made Java clients fail a healthy shard's rows

**Found by** a model that recorded traffic under faults. Coordinator 3 was down during `shard add` and the moves to that shard. The other two then failed, and it returned. Java clients got `UNAVAILABLE` for 35 of 60 rows, for as long as that lasted. With no coordinator at all they read every row. 0.7.0 has the bug too.

**Cause.** A client asked a server for the topology only after every coordinator had failed to answer. A coordinator without a leader answers from its stale state, which ended the call.

**Fix.** After a reply that names no leader, `TopologyCache` also asks one random server, and keeps the higher version. No message changed, so servers of 0.7.0 answer too.
That server must have announced that it is verified, in the history of its reply. A client that has no history yet can talk to nodes of any history, and a forgotten server of a discarded one would otherwise outvote a coordinator by its higher version.

| Option | Why not |
|---|---|
| A coordinator without a leader refuses the query | It may be the only node that a client with an old cluster file still reaches, and coordinators of 0.7.0 would go on answering. |
| Ask a server after each refresh that brings nothing newer | Every router refreshes while any shard has no leader, so that doubles the requests of each ordinary failover. |
| Prefer a server that is already connected | A client whose only connection is to a server that has missed the change too would never learn of it. |

**Cost.** One more request a second from each process that is refreshing while the coordinators have no leader. Its reply is empty if both sides have the same topology. A server that is stale or unverified delays the client by a second.

**Tests.** `RoutingWithoutQuorumTest.clientLearnsOfAShardThatTheOnlyRunningCoordinatorHasMissed`, and `TopologyFromServersTest`.

**A test that the fix exposed.** The new requests changed the seeded runs, and `TraceConformanceTest` failed for `DIRECTIVE_OMITS_MOVE`. In seed 3 the first listed move had been aborted by a stop before its directive arrived.
The leader had by then issued the same list without the move, so the model was right to accept the altered trace. That alteration now takes the first five traces in which no move has ended by then. A first attempt looked only for `AbortMove`, which a stop does not record.
