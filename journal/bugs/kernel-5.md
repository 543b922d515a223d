# kernel-5: Leader changes multiplied a drain's `--rate`

**Found by** a model testing the core. With a new leader every 3 s, a drain of rows of 900 kB at 100 KiB/s ran at 8.7 times its rate.

**Cause.** A small copy ends before its own limit takes effect, so the job withholds new moves until its rate has paid for the excess. That excess was in the leader's memory, and each leader began with a burst of 16 moves.

**Fix.** Once a second, a running job with a rate logs how many bytes the rate has allowed, and the cluster time (`ThrottleLedger`). The next leader subtracts that from the bytes of the committed moves and of the reported copies. The record needs cluster version 9.

**Rejected.**
- Logging the excess: it jumps by a whole burst within milliseconds, and records are logged every 250 ms. A change of the leader in between would forgive the burst.
- Charging each commit in the log, as the report proposed: a copy that was resumed, or ran before the rate was lowered, would be charged whole at the new rate. Reshards commit only at their end.

**A mistake in the first attempt.** The record outlived a change of the rate, so the next leader charged the bytes of an unlimited period at the new rate, and the job stood still. A new rate now voids it.

**Cost.** One log entry a second while any throttled job runs. A job whose rate is set or changed just before a change of the leader gets one further burst.

**Test.** `JobTimersTest.drainOfSmallCopiesKeepsItsRate`. In 120 s at one chunk a second, leaderships of 0.7, 1.1 and 3 s moved 2,048 (all), 1,760 and 640 chunks. Now each moves 115 to 160.
