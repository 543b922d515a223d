# coordinator-4: `audit` always failed, and deposed leaders

**Found by** a model testing the coordinator of 0.5.0. With 1,000 holds with long reasons and 128 starts, `audit` exited 75, and each attempt caused up to 14 elections.

**Cause.** Each start stored all remaining holds with their reasons, 3 MB in all. A page checked its size only after each part of 64 records, so one step of the event loop read 200 MB.

**Fix.** A part ends with the record that takes it past 256 KiB, which also covers the large records that 0.5.0 has stored, and jobs. The outcome of a start and the status list every hold,
but only the first 64 KiB of reasons and callers: otherwise releasing these holds would store 1.5 GB for ever, and each status would take 3 MB. Any reply above 64 KiB leaves on the bulk lane,
because even a query with a small limit can return megabytes, which shared a queue with Raft's heartbeats.

**Cost.** Beyond 64 KiB, a hold's reason and caller are only in the audit record of its stop.

**Tests.** `QueryLoadTest.pageOfLargeRecordsEndsNearItsByteLimitAndAvoidsTheControlLane` and `statusAndStartListEveryHoldButNotEveryLongReason`.
