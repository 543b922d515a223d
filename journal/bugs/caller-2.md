# caller-2: a Java write whose future was cancelled undid a later write

**Found by** a model testing the clients. During 4 s without a quorum it cancelled 200 writes, and another client then wrote their keys. Up to 67 acknowledged writes were undone.

**Cause.** `cancel` returned true, but reached only a dependent stage. The client retried and confirmed the write until its own timeout.

**Fix.** An operation reads whether its future is done wherever it reads its deadline: before each attempt and each confirmation. So `orTimeout` and `complete` count too.

**Rejected.** Posting the cancellation to the event loop is not enough. The loop handles input before tasks, so it could confirm the write after `cancel` had returned.

**Limit.** A timed `get`, and the cancellation of a stage that the caller has derived, leave the future pending, and so the write. The manual says so.

**Cost.** Two more futures for each operation. It was not timed alone.

**Tests.** `ClientTimeoutTest.cancelledWritesAreNotRetried`, and `AbandonedWriteTest.writeThatAnotherThreadCancelsIsNeitherRetriedNorConfirmed`.
