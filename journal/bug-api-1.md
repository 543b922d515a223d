# api-1: a long pipeline deadlocked, and the largest Java timeout overflowed

**Partly open. Found by** a model testing the clients. A client that sent a long pipeline before reading, as redis-py does, waited for ever once the socket buffers were full.

**Cause.** The router stopped reading at 4,096 unsent replies, however small.

**Fix.** While the socket accepts no output, only the connection's share of the memory budget limits its replies. Such a client can therefore hold up to 64 MiB with small replies, as it could with large ones.

**Not fixed.** Beyond that share both sides still wait. Closing the connection would also end a slow reader that would have gone on. The expected failure is `verification/regressions/cases/api_1.py`.

**The timeout.** With `Long.MAX_VALUE` ms the data client timed out at once, and the operator client threw an `ArithmeticException`. Both now reduce a timeout to at most ten years.

**Tests.** `RespConnectionTest.longPipelineIsReadBeforeItsClientReadsAnyReply`, `ClientTimeoutTest` and `AdminClientTest.largestTimeoutDoesNotOverflow`.
