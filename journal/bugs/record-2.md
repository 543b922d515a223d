# record-2: EXEC overwrote a row that an import had written after the WATCH

**Found by** a model that recorded clients' requests beside `import --overwrite`, without a fault. In one run, 2 of 8,050 successful transactions had replaced an imported row that their `GET` had not seen.

**Cause.** The leader compared a watch with the time of the last load commit when the transaction arrived, and gave it a log index later. A commit could enter the log in between in two ways:
in the turn in which the write waited for its batch, and while it waited in `LateWriteGuard` for a confirmation.

**Fix.** `OperationHandler.proposeWrites` repeats that comparison in the call that proposes the entry. Writes that pass the guard need no second check, because they keep their order. The entry has the same fields as before, so nothing is gated.

| Option | Why not |
|---|---|
| Flush the batch before each commit, and read the time again in the guard | Two rules, and every future proposer of rows must remember the first. |
| Log the watch's index, and compare when applying | It needs a new field and replicated state, for an order that the leader already knows. |

**The same mistake elsewhere.** Every other check before a proposal was compared with the apply step. Ownership, the freeze, the restore fence and the map version are repeated there.

- A plain write could wait for its confirmation while a load began, and then follow the load's rows, although its caller might have given up before the load. It is now refused as `UNCONFIRMED`, and its sender retries if the caller still waits. Found by reading.
- A leader still accepted `LOAD` and `REPLACE` operations, all of whose rows but the first bypass the guard and so the watches. No supported client sends them, and they are now invalid. Old log entries apply as before.
- A dispute is checked only before the proposal. An entry that follows the dispute's own is no worse than one that precedes it by an index, so that stays.

**Cost.** One lookup of an extent for each watched transaction, and one more attempt for a write that awaits a confirmation when a load begins.

**Tests.** `RequestPathTest.loadCommitBetweenTheGuardAndTheProposalFailsTheWatch`, `loadCommitWhileATransactionAwaitsItsConfirmationFailsTheWatch`, `writeWhoseConfirmationPrecedesALoadIsRefused` and `bulkLoadIsInvalid`.
