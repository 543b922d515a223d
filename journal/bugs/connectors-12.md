# connectors-12: a router runs the reads of closed connections

**Found by** a model testing the clients. 200 clients each sent 20 `MGET`s of 8 MB and closed. An `MGET` on a new connection then took 17 to 31 s.

**Cause.** After a prompt close, a connection's commands run on, so that its writes are not lost. Its reads ran too, and queued for memory ahead of live clients.

**Fix.** Once the channel is closed, `OperationWindow.cancelReads` fails the reads, `RANGE`s and `SCAN`s that have not started. A half-closed client still gets its replies.

**Test.** `MemoryWaitTest.closedConnectionRunsOnlyItsWrites`. In the script, the `MGET` took 1.9 s, against 1.3 s before the load.

**Cost.** None known. A close looks like a half-close until a reply has drawn a reset, so the first reads of each connection can still run.
