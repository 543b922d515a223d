# late-1: one reply hid the close of a pipeline that waited for memory

**Found by** a model testing the fix of [relay-1](relay-1.md). The pipeline got one error at 1.8 s, and its client closed at 2.5 s. Of 20 later, acknowledged writes, 11 to 20 were undone in each round.

**Cause.** A reply restarted the 1.5 s after which the router suspected a close. But a reply proves only that the client was connected then, so any timeout that ended within those 1.5 s was exposed.

**Fix and cost.** [Proofs of a connection](../decisions/connection-proofs.md) replace all rules that measured a stall or a wait. The script then lost 0 of 60 writes, with timeouts of 2.5 and 3 s.

**Tests.** `CloseDetectorTest.earlierReplyIsNoProofForALaterWrite`, and the tests of provisional abandonment in `AbandonedWriteTest`.
