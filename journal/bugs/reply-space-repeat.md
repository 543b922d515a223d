# A transaction that read a long value failed its own watch

**Found by** a model testing [transactions](../decisions/watch.md) on real processes. No release has it. With a value of 8,180 bytes or more and no other client, `WATCH k`, `MULTI`, `GET k`, `DEL k`, `EXEC` replied null
in every round of the client's loop. So did `SET k v GET` inside `MULTI`. A `GET` before `MULTI` hid the fault, because it raises the connection's reservation.

**Cause.** The router reserved 8 KiB for the previous value. The log refused the transaction, and the router repeated it with more. But the leader had recorded the first attempt as a write of the key when it entered the log.
The fake keyspace of the unit tests did not record it.

By reading, each repeat also got a new timeout of 1.8 s. A `SET ... GET` could thus apply up to 5.4 s after its start, beyond the timeout of a client that does not close.

**Fix.** A transaction with a watch that returns the stored value reserves 1 MiB. A repeated write keeps its deadline.

| Option | Why not |
|---|---|
| Reply null, and reserve more in the client's next round | A pool may give that round another connection. |
| Remove the refused write from the leader's table | Only the log knows of the refusal, and another write may have replaced the entry by then. |
| Reserve 1 MiB for every `SET ... GET` too | A router could run only 30 safe inserts at a time. |

**Cost.** A router runs 30 such transactions at a time.

**Tests.** `TransactionCommandsTest.transactionThatReadsAndWritesDoesNotFailItsOwnWatch` and `writeThatIsRepeatedForALongPreviousValueKeepsItsDeadline`.
