# repository-2: `can-restart` approved the loss of a cut after one late heartbeat

- **Found by** a model that attacked the fix of [aging-1](aging-1.md), whose guard this is.
- **How it showed.** `node can-restart --wait` rightly waited for a backup, until the server stalled for 3 s. It then exited 0, and the restart discarded all uploads.
- **Cause.** `PendingCuts` read only heartbeats of the last 2 s. Without the silent holder the cut looked lost already, and so not worth protecting. Replica moves used the same check.
- **Fix.** A server may have a cut until a heartbeat lacks it or the server counts as lost, and also if this coordinator has no heartbeat of it yet. Such a cut is protected. Only reachable holders count among the two that must remain, because a silent one may have crashed.
- **Test.** `PendingCutTest.restartOfASilentHolderIsRefusedUntilAHeartbeatLacksTheCut`, which fails without the fix.
- **Cost.** After a holder's crash, restarts and optional moves wait for a cut that is gone, until that server returns or counts as lost, or the job takes a new cut.
- **A second cause,** found by reading: the outgoing replica of a move in progress counted as a holder that remains. Now only target replicas do. `PendingCutTest.outgoingReplicaOfAMoveDoesNotCountAsARemainingHolder` shows it.
