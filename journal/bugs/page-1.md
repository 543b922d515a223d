# page-1: a stalled job kept its rate and finish time

**Found by** a model testing the web page, 40 s after the servers of a reshard were killed.

**Cause.** `ProgressMeter` keeps four samples for up to 5 minutes, because the table files of slow work arrive whole and far apart.

**Fix.** Work without progress for 10 s, and for three of its usual intervals, has no rate and no finish time.

**Cost.** Work that slows down abruptly has no forecast until its next progress.

**Test.** `ForecastTest.jobWithoutProgressHasNoRateAndNoFinishTime`.
