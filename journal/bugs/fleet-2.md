# fleet-2: each topology change makes every server flush its store at the same moment

Open. It costs latency, and breaks no promise.

**Found by** a model that ran 400 servers under load. When 64 drains of empty shards ended within 2 s, all servers flushed in both seconds, although at most 192 had such a replica. Compactions then took 0.24 to 0.34 of a core
on the mean server for 3 s, instead of 0.02. Write p99 was 433 ms instead of 61, and 69 RESP operations [failed](fleet-1.md). On one machine, 6 of 6 uninvolved servers flushed after one drain, in three runs; without the drain 0 or 1 did. 0.7.0 does the same.

**Cause.** `ServerNode` saves every topology in the state store and requests a flush, also if none of its replicas changes. That defeats the random flush times of `StateFlusher.scheduleNextFlush`.

**Test.** `TopologyFlushTest` is expected to fail.

**Attempt.** Without that request the test's assertion holds. That change was not kept, because a server would report the topology's coordinators as saved before they are.

**Proposed fix** (not built). Delay the flush randomly if the server's replicas, the coordinators, the cluster version and the history are all unchanged, or store the topology outside the state store.
Either changes what a server knows after a crash, and so needs new campaigns of restarts and restores. There was no time for them before 0.8.0.
