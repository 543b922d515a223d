# datapath-1: SIGTERM left applied writes unanswered on a connection with a leftover WATCH

**Found by** a model that tested the fix of [resp-9](resp-9.md), which had caused it. No release has it.

**How it showed.** A client sent `WATCH` and no `UNWATCH`, and went on with `INCR`. On SIGTERM its router started commands until the process exited, after 5.8 s, and up to 8 of 8 connections had an applied increment without a reply.

**Cause.** A connection with an open transaction had no deadline of its own, and the drain's deadline ends the process.

**Fix.** It starts no further command after 3.2 s, which leaves the last one its whole timeout of 1.8 s.

**Cost.** A transaction has 3.2 s instead of 5.5 s to finish.

**Test.** `InterruptedTransactionTest.shutdownAnswersEveryStartedCommandOfAConnectionWithALeftoverWatch`.
