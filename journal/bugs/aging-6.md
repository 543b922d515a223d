# aging-6: Frequent backups kept a throttled reshard from catching up

**Found by** a model running jobs for long. With `backup schedule --every 10s` and inserts above the job's rate, the backlog swung between 3 and 5.5 MiB for 150 s.

**Cause.** Each backup's hold ends the reshard's moves. That admitted every write that was waiting, and the catch-up then resumed with a new credit. Together they exceeded the quarter of its rate by which a copy gains on its writers.

**Fix.** If writes were outrunning a copy when it ceased to send changes, they resume with their earlier balance, and owe what they added meanwhile, up to the backlog. Half of each credit repays a debt, so they go on at 3/8 of the copy's rate until then. Other copies resume as before.

## Not fixed

The first test had a hold every 3 s, and failed with the fix too: each hold admitted the 512 KB of 16 waiting writers, and the throttle allows 384 KB in that time. No accounting afterwards can repay that.
Only slowing writes during the hold could, but an operator who stops the balancer expects his writes back. So a job needs its holds to admit less than 5/8 of what it may send between them, and `status` names the hot rows otherwise.

The finder's script, with a backup every 10 s, is near that limit. On overloaded machines its reshard [did not commit within 150 s](../decisions/final-check-0.8.0-scripts.md) in two of four runs, which was not traced.

**Tests.** `JobLivenessTest.insertsDoNotOutrunTheCopy` with `SHORT_HOLD` has the report's interval. `insertsThatFrequentHoldsAdmitDoNotOutrunTheCopy` has 3 s, as an expected failure.
