# library-1: the first of two overlapping `SET`s ended `UNKNOWN` without a fault

**Found by** a model testing the Java client. After a move and 4,300 short-lived clients, that happened to 100 of 100 such `SET`s of a new client.

**Cause.** The retry of a `SET` with a successor is marked as ambiguous, because it must not follow that successor. A shard whose donor has evicted records answers it with `UNKNOWN`, and the client took that as final.

**Fix.** The client waits for the successor, as it does for an overtaken `SET`. If that succeeds, the first counts as applied just before it. It costs a retry every 5 ms or more meanwhile.

**Tests.** `ExactlyOnceTest.forgottenSetSucceedsWithItsSuccessor` and `forgottenSetWhoseSuccessorFailsIsUnknown`.
