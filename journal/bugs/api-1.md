# api-1: a long pipeline deadlocked, and the largest Java timeout overflowed

**Found by** a model testing the clients. A client that sent a long pipeline before reading, as redis-py does, waited for ever once the socket buffers were full.

**Cause.** The router stopped reading at 4,096 unsent replies, however small.

**Fix.** While the socket accepts no output, only the connection's share of the memory budget limits its replies. Such a client can therefore hold up to 64 MiB with small replies, as it could with large ones.

Beyond that share both sides still waited. Now the router [reads ahead](wire-2.md) by up to 16 MiB of commands, which is enough for small commands with large replies: 500,000 `GET`s of 1 kB timed out before, and
all succeed now. If that fills too, and TCP has sent nothing for 5 s, the router closes the connection and logs why. Spilling to disk would only move the limit.

**Cost.** A client that has that much outstanding and stops reading for 5 s is disconnected, although it might have gone on. While a quarter of the budget is used, 16 KiB of waiting commands suffice for that.

**The timeout.** With `Long.MAX_VALUE` ms the data client timed out at once, and the operator client threw an `ArithmeticException`. Both now reduce a timeout to at most ten years.

**Tests.** `ReadAheadTest.clientThatReadsNothingMaySendBeyondItsRepliesAndIsThenDisconnected`, `RespConnectionTest.longPipelineIsReadBeforeItsClientReadsAnyReply`, `ClientTimeoutTest` and `AdminClientTest.largestTimeoutDoesNotOverflow`.
