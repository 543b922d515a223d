# clients-7: a client whose replies were lost made a server refuse all others

**Found by** the simulator, in seed 1076223 at f197680d, and shown on real processes by a model testing the clients' interfaces of 0.5.0. While a proxy discarded the replies to one Java client,
another client's reads got `OVERLOADED` for 6 s.

**Cause.** Such a client learns no logical time, so each of its writes waits 8 s for a confirmation. They filled the server's limit of 32,768 operations or 64 MiB, which all clients share.

**Fix.** At that limit the server refuses the oldest unconfirmed write, and admits the new operation. A healthy client confirms within a round trip, so the oldest is practically never one of its writes, and
a refused one is retried. A limit for each connection would not have covered several such clients.

**Cost.** In an overload, a write of a contended key may need one more attempt.

**Test.** `LostRepliesTest` reaches both limits in a scripted simulation. It stands in for the seed, whose schedule has changed with the code.
