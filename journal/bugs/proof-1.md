# proof-1: a connection that mixes reads and writes of a contended key falls behind

**Found by** a model testing [the proofs of a connection](../decisions/connection-proofs.md). One connection sends without waiting for replies. Its writes of a key have a `GET` between them, or are conditional, and another client writes that key.
Replies are in order, so all keys of the connection wait.

| Workload | Median | In 0.6.0 | In 0.5.0 |
|---|---|---|---|
| A round trip of 10 ms, 2,000 commands of 1 kB a second, half of them `GET`s, 1,000 keys by 1/rank | 5.4 s | 5.4 s | 12 ms |
| Loopback, 150 `SET`s of 20 kB and `GET`s a second, one key | 3.7 s | 3.0 s | 3 ms |
| 40 ms, 50 `SET XX` of 20 kB a second, one key | 5.8 s | 5.8 s | 46 ms |

One run each, on a loaded machine; that of 0.5.0 was earlier. In the last row, one write of 500 failed, in 0.6.0 too.

**Cause,** by reading. `OperationWindow.KeyQueue` releases such writes one at a time. A proof covers only the other client's writes that preceded its start, and that client has written the key again since.
So each write needs its own proof, which takes at least three round trips and 10 ms. The state lasts while 16 KiB arrive in that time.

| Option | Why not |
|---|---|
| Let one proof serve the next writes of the key | The client may close after the proof, and write the key through another connection. That write would be undone. |
| Shorter proofs, or a higher limit than 16 KiB | They miss closes, as [proof-2](proof-2.md) did. |
| Queue all of a connection's operations on the key at the leader, behind one proof | Reads and conditional writes need an order across retries, which took a change of the protocol. |

**Fix.** The waiting operations of a key now run as [one transaction, behind one proof](../decisions/cheap-connection-proofs.md), which has the figures.

**Tests.** `CloseDetectorTest.streamOfConditionalWritesOfOneKeyDoesNotFallBehind` and `mergedOperationsReplyAsSeparateOnesDo`.
