# record-1: a waiting HTTP command turned SIGTERM into a crash

**Found by** a model recording clients' requests. The command got no answer, and the server wrote no shutdown token.

**Cause, fix and cost.** See [clients-4](clients-4.md). An HTTP request that still waits 5 s after SIGTERM also gets 503 `retryable`.

**Test.** `HttpInputTest.requestThatOutlastsAShutdownIsAnsweredAsRetryable`.
