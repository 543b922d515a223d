# drivers-1: closed RESP connections starved their router

**Found by** a model testing the listeners. Thousands of connections each sent a pipeline of 100 KiB and closed. Minutes later, with no client connected, a `SET` still got no reply.

**Cause.** Since [clients-10](clients-10.md) a closed connection runs all of its input. It had left the connection limit and the eviction, and nothing slowed its client.

**Fix.** `ClosedConnections` limits them to a sixteenth of the memory budget, and cancels the oldest. Refusing the newest instead would let one pipeline for a dead shard keep out all later scripts.

**Cost.** Under such a load, the commands of a client that closed without reading its replies may not all run. Their outcome was unknown to it anyway.

**Test.** `RespConnectionTest.closedConnectionsThatWaitForAShardStayWithinTheirShareOfTheBudget`.
