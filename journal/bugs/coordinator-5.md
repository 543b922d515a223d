# coordinator-5: waiting stops overloaded the leader with their own hedges

**Found by** a model testing the coordinator of 0.5.0. Twelve calls of `stop --wait-cleanup` waited for a dead shard, and `status` was refused as overloaded. With 150, so were `start` and `stop`.

**Cause.** Each hedge had a new request id, so the leader kept about 100 calls and log entries for one stop. All kinds of request also counted against each other's limits.

**Fix.** A call keeps one request id for each coordinator until that one answers, and a coordinator already ignored an id that it holds. Each `RequestClass` has its own limit, so waiting stops
keep out neither queries, nor starts, nor stops that do not wait for cleanup.

Letting a new stop evict the oldest waiting one was rejected: every evicted call is retried, and each retry is a log entry.

**Limit.** A node's HTTP port still has 1,024 connections, and never closes one that awaits a command.

**Tests.** `AdminRequestsTest.waitingCommandHasOneRequestIdAtEachCoordinator` and `RequestRouterTest.stopsThatWaitForCleanupKeepOutNoOtherRequest`.
