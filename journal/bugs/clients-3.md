# clients-3: a running Java client never learned of replaced coordinators

**Found by** a model testing the clients. After all coordinators and then a server were replaced, 79 of 200 keys were unavailable to one client for good.

**Cause.** Only coordinators served the topology, and replacing them gave the client no reason to fetch it. `AdminClient` read its coordinators once.

**Fix.** Servers answer the topology query too, and the data client asks them once it has tried each coordinator. A periodic refresh was rejected, because a paused client would miss it.
`AdminClient` reads its cluster file again before the call that follows a timeout.

**Cost.** An `AdminClient` loses one call to its timeout, and needs an updated cluster file. So does [a data client](stock-4.md) that was idle while every node was replaced.

**Test.** `StaleRouteTest.clientWhoseCoordinatorsAreGoneLearnsOfANewShardFromAServer` and `AdminClientTest.retryFindsTheCoordinatorThatWasAddedToTheClusterFile`.
