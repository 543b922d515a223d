# traffic-3: without coordinators, a server that had missed `shard add` failed that shard's rows

**Found by** a model that recorded traffic under faults. A server was down during `shard add` and the moves to that shard, and restarted while all coordinators were down. Its RESP port failed half of the rows, and `/ready` answered 200. 0.7.0 has the bug too.

**Cause.** Only a client outside a node asked servers for the topology.

**Fix.** A server's router asks them too, as in [traffic-1](traffic-1.md), and accepts only a verified one that is not named as lost. It gives the network the addresses of the nodes that its server does not know, since the missed change may have added some.
Only the router uses that topology. The server's replicas still follow the coordinators alone, because a topology creates and deletes replicas, and needs their decisions as proof.

Each router thread used to fetch for itself. Now the logic thread fetches for all, because it alone sees the handshakes and may set addresses.

| While a shard and the coordinators have no leader | Refreshes a second, for each server |
|---|---|
| Before | One for each router thread, to coordinators |
| After | One to coordinators, and one to a random server. So a server also receives one on average, in a cluster of any size. |

**Cost.** A router thread's refresh takes two more hops between threads.

**Wrong guess.** The simulated test failed although the real processes passed. The simulator creates a router on first use, so it had missed the handshakes. `FakePort` now repeats them for a late endpoint.

**Tests.** `RoutingWithoutQuorumTest.routerThreadsLearnOfAShardThatTheirServerHasMissed`. `TopologyFromServersTest` checks the addresses, unverified servers, other histories and the number of requests.

On processes, a server of this build in a cluster of 0.7.0 had missed three added servers and their shard, and started with its old cluster file. It served 60 of 60 rows, and a server of 0.7.0 served 25.
