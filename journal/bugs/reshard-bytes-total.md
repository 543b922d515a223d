# reshard-bytes-total: a running reshard reported up to 500 times its size

**Found by** a model [testing at the limits](../decisions/check-0.8-limits.md).

**How it showed.** On a fragmented map, `bytes_total` was 4.5 GB for 20% of 45 MB, and right again at the commit.

**Cause.** A reshard defers the catch-up of each scanned copy, and with it the delete records that incremental backups need. If the donor had any such record, the copy reported a whole page of 256 KiB as its remainder, and a job counts the larger of a copy's size and its remainder.
The first guess was the copies' sizes, which placement projects. Those were right. The remainder goes only into progress, forecasts, the throttle's credit and the admission of catch-ups.

**Fix.** A copy reports its share, by bytes, of the donor's records, from one byte to one page, plus its changes. The donor's write credit keeps the pessimistic page.

**Test.** `ReportedBacklogTest.pendingDeleteRecordsCountWithTheirSize`, which fails without the fix. On a local cluster with 400 deletes after a backup, the highest `bytes_total` of a reshard of 428 KiB was 4 MiB before, and 428 KiB after.

**Cost.** A copy that has most of its donor's records and few of its rows is underestimated, by less than one page more than before.
