# stalls-3: Under a low server rate a copy restarted every 10 s

**Found by** a model that audited the code, and shown on real processes by another.

**How it showed.** A reshard of 3.5 MiB under `--server-rate 64KiB/s` had received no byte after 240 s.

**Cause.** The request for a table file carries its chunks' samples, here 810 KB, which count against the rate. The pieces waited 12 s behind that debt, and the
fetch gave up after 10 s. The next export added the same debt again.

**Fix.** A fetch does not time out while a source that has the file answers, and says that its rate delays it. Other sources are still tried meanwhile.
Without the repeats, the debt is bounded by the few table requests that a server has in progress, so these need not wait for the bucket.

**Cost.** None measured. A dead source stops answering, and then fails the fetch as before.

**Test.** `TableTransfersTest.fetchWaitsForASourceWhoseRateLimitHasALongDebt`.
