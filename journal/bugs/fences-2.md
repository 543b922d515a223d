# fences-2: after a hold, a throttled reshard failed large writes

**Found by** a model testing the fix of [aging-6](aging-6.md), with which the bug began.

**How it showed.** A reshard at 1 MiB/s was catching up under inserts of 2 KB and 200 KB, and a stop lasted 15 s. For the next 36 s nearly every large write to the moving chunk failed as `UNAVAILABLE`. No small one did.

**Cause.** The writes of the hold became a debt. A write may exceed the balance only while there is no debt, and small writes took the balance before it reached 200 KB. That rule assumed a debt of one write.

**Fix.** `WriteCredit` keeps the hold's debt apart. It takes half of each credit first, and the rest follows the old rule: one write at a time may exceed the balance, and half repays that.
Repaying the write's debt first would let a stream of large writes postpone the hold's debt for ever, which is aging-6 again.

**Test.** `WriteCreditTest.holdDebtAdmitsLargeWritesAndIsRepaidAtHalfOfTheCredit`.

**Cost.** Writes still get 3/8 of the copy's rate until the hold is repaid, but large and small ones now share it. A large write that exceeds its share until its timeout still fails.
