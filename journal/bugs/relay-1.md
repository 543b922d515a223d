# relay-1: a pipeline that waited for memory hid its close

**Found by** a model testing the fix of [wire-2](wire-2.md). While 160 large `SET`s for a shard without a quorum filled a router's memory, a client pipelined 6 MB for a healthy shard, timed out after 2 s, closed, and wrote the
keys through another router. In three of six rounds, up to 13 of those 20 writes were undone.

**Cause.** Without memory the router does not read ahead. That fix assumed that a reply follows within 1.8 s, and draws a reset. But a command that waits for memory has no deadline.

**Fix.** Once a connection that cannot read has sent no reply for 1.5 s, its writes run as [abandoned](../decisions/abandoned-writes.md). Those that nothing has overtaken succeed. Once a reply has drawn no reset for three round trips and 10 ms, they are those of a waiting client again.
Closing the connection, or failing its oldest write, would have ended clients that only wait their turn for memory.

**Wrong guess.** The first version counted from the moment when reading stopped, and still lost one write in 2 of 14 rounds. A trace showed a cold router that stalled and read for 0.8 s before that, so the 1.5 s ended after the
client's close. They now count from the earliest time at which the first unanswered input can have arrived.

That version then failed `ClientMemoryTest` once: a client that had only waited for memory got `UNAVAILABLE`, probably as an abandoned write. So when the router has parsed all that it has read, it first checks that the socket stays empty, which ends the suspicion too.

**Cost.** A pipelining client that has waited that long gets `UNAVAILABLE` for its first writes if another client wrote their keys, or their shard changed its leader or chunks, after the 1.5 s. With more than 16 servers, so it does for a server that the router has not heard from since such an event.

**Replaced** after [late-1](late-1.md) by [proofs of a connection](../decisions/connection-proofs.md), which have no 1.5 s.

**Test.** `CloseDetectorTest.connectionThatCanNeitherReadNorReplyConfirmsNothing`.
