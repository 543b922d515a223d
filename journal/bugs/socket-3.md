# socket-3: a closed connection's SET undid a later one after a move

- **Found by** a model testing the clients of 0.6.1. In 6 of 12 rounds all 5 acknowledged SETs were undone.
- **How it showed.** A router's attempt was delayed in the network, and the router paused for 0.95 s. Its client closed, and wrote the keys through another router. The chunk moved. The router resumed.
- **Cause.** A router adopts a server's logical time only after its next poll, which shows every close. But it adopts a map version at once. If the poll listed the `NOT_OWNER` reply before the close, the retry
  had the new map version and an old time of the new owner's server, which had never seen the later write. [The argument](../decisions/abandoned-writes.md#the-argument) had assumed that a current map version proves a waiting caller.
- **Fix.** Every write needs a time after the shard's last commit of a move, as abandoned ones already did. Otherwise it waits for its confirmation.
- **Rejected.** Adopting map versions only after a poll. A redirected write would pass through the log once more to be refused. A second, polled version in each request would limit the confirmations to redirected writes, but is more state for the same safety.
- **Cost.** After each commit on a shard, a router's writes to it take one more round trip until it has a newer time. At a round trip of 150 ms beside frequent moves, the median write took 305 ms instead of 153.
  Beside 7 to 20 moves a second, up to 2.3% of the writes of half-closed scripts ended `UNKNOWN`, because their connection's input ends before the confirmation. [Benchmarks](../measurements/releases.md#one-build-against-another) has the sum of all fixes.
- **Why the seeds missed it.** A simulated caller cancels in the router's own thread, so no close waits behind a reply.
- **Test.** `AbandonedWriteTest.attemptWithANewMapVersionAndAnOldTimeDoesNotUndoAWriteAtTheFormerOwner`.
