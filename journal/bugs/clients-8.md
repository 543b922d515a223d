# clients-8: one cut link made a shard unavailable through a router

**Found by** a model testing the clients' interfaces of 0.5.0. With packets dropped between one server and a shard's leader, none of 45 `GET`s through that server succeeded in 90 s, and `health` exited 0.

**Cause.** A follower only names the leader, and the router followed that hint back to the node that it could not reach.

**Fix.** A client that has had no reply from a leader for 1 s, and gets a hint that names it, sends a probe through the follower that gave the hint (`ServerPaths`). Once the probe returns, its requests
take that path in a `DataRelay`. The follower keeps no state, and the leader treats the pair of follower and client as one more peer (`RelayedClients`). The client probes the direct link every 200 ms, and any direct reply ends the relay.

The relay is below the data protocol, which already allows for loss, delay and reordering. Each request takes one path, so none is duplicated, and logical times are still the leader's. The model is unchanged.

| Option | Why not |
|---|---|
| A follower forwards every operation that it cannot serve | The router would never learn the leader, and confirmations need the leader's time at the router. |
| Relay without a probe | Followers name a dead leader for a while. Its definite refusals would become timeouts, and so `UNKNOWN`. |
| Move the leadership | Another router may be unable to reach the next leader. |
| `RelayFlood`, as for control messages | It duplicates. |

**Not covered.** Snapshot and backup queries stay direct. `health` still exits 0, since the shard is served. An operation in the first 1 to 2 s can time out.

**Cost.** One more hop while the link is cut. A new message of peer protocol 7.

**Tests.** `CutLeaderLinkTest`. The seeded runs reach the relay through their partitions (`RELAY_STARTED`).
