# clients-5: abandoned writes undid later acknowledged ones

**Found by** a model testing the clients' interfaces of 0.5.0. A connection without a handshake sent 20 `DEL`s to a paused leader, went on sending `GET`s, and
closed after 400 ms. The `DEL`s then removed 160 of 160 rows that the client had written afterwards. Without any fault, 1,000 queued `SET XX` of a connection
that closed at once overwrote a later `SET`.

**Cause.** A connection that had never been idle counted as a batch at any age, and a batch's writes were confirmed to the leader after its close.

**Fix.** There are no batches any more. Whenever input ends, the unanswered writes are cancelled, or run as [abandoned writes](../decisions/abandoned-writes.md). Limiting
a batch to 50 ms would have closed only the first case, and by a clock.

Reading the argument again showed two more gaps, which are closed too:

| Gap | Remedy |
|---|---|
| No poll shows the close of a connection in the listener's backlog, so the router could adopt a time from after that close. One poll accepts only 16. | A close that the first poll shows counts from the first of the consecutive polls that accepted connections. |
| A command can be read after a poll that did not yet show its client's close of another connection. A queued write of that one could then get a higher sequence. | Input is parsed only after the next poll. |

A script such as `echo SET a 1 | nc -N` must still work, and has closed before the router can ask for a time. So a router of a cluster with up to 16 servers asks four of them
every 25 ms, and the tables of recent writes are exact ([clients-6](clients-6.md)). A reply with only a time does not count as a sign of life for the attempts' timeouts.

| Option | Why not |
|---|---|
| Ask all servers of any cluster | Each of 400 idle routers would keep 400 connections. A cluster on several machines has TLS, where a half-close gets no replies anyway. |
| Compare the age of the key's last write with the age of the close | It needs no messages, but trusts the rates of two clocks. |

The first version failed one of 2,000 half-closed `SET`s of one key on a cold cluster: its attempt had timed out, and the leader took the pipeline's later `SET`s for a conflict with its retry.
Such a `SET` now succeeds once a later one of its chain has been applied.

**Cost.** A script that half-closes gets `UNAVAILABLE` or `UNKNOWN` if another client wrote its key, or the shard failed over or moved a chunk, since the router last heard from the
server: up to 100 ms earlier, or with more than 16 servers at any time. The router cannot tell that write from one that followed the close. Of 100 one-line scripts that wrote one key through two routers in turn, without a pause, 70 failed; with one router or distinct keys, none of 300 did. Each request takes one more poll that does not block, and an idle
router sends up to 160 small messages a second.

**Tests.** `RespConnectionTest.firstCommandsOfAConnectionRunAsAbandoned` and `writeOfAConnectionThatWasNeverIdleIsAbandoned`, `ClosePollingTest` on the native transport, and
`AbandonedWriteTest.writeOfAConnectionThatClosedBeforeItsAcceptIsRefusedAfterTheNextOne`.
