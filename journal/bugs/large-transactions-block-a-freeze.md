# A stream of large transactions kept a reshard from committing

One write at a time may exceed a copy's write credit. A copy stops being ready for its freeze once the credit is overdrawn by more than that, and the check took the largest write to be one value of 1 MiB.
A transaction can have 4 MiB. Each one therefore withdrew the readiness that the previous catch-up had just reported.

In the simulator, one client repeated an `MSET` of four values of 1 MiB during a reshard at 8 MiB/s:

| Tags | Before | After |
|---|---|---|
| 1 | Still running after 30 s | Committed after 0.9 s |
| 6 | Still running after 30 s | Committed after 7.2 s |

The allowance is now the largest write that the copy has seen, and at least 1 MiB. A constant of 6 MiB would also have let that many small writes pile up before a freeze.
The cost is that a freeze may have to send one whole transaction. `LargeTransactionMoveTest` fails without the fix. The bug was never released.
