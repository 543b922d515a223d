# A move lost a delete record, and increments kept the deleted row

**Found by** reading the limits of [the confirmation of copies](../decisions/copy-confirmation.md), which left delete records out.

**Trigger.** The donor's leader lacks a delete record that its followers have. A `DEL` of a row that is missing on that replica is enough, and no scrub finds it afterwards. The chunk then moves before the next backup.

**Result.** No replica of the recipient has the record, so the backup's own confirmation sees no difference. The next increment and every later one keep the deleted row, and a restore brings it back.

**Fix.** A batch of delete records is read by two replicas as of one log entry, like a batch of rows. The step runs if either replica has any record, since the missing one may be the only one.
A copy is not caught up until it is done, so a frozen chunk never waits for a confirmer.

| After a difference | Verdict |
|---|---|
| Stop the copy and dispute the range, as for rows | The scrub compares no delete records, so the copy would never go on. |
| Send the union | A damaged record could delete a live row from a backup. |
| **Send none, and raise the recipient's lowest complete version** | Chosen. The recipient's next backup is a full one, as when the records exceed their budget. |

**Cost.** One more entry in the donor's log for each page of records, and only on shards that have any. The model was not extended: the step is the same as that of `confirmation.pml`, and its new outcome sends nothing.

**Test.** `DeleteRecordConfirmationTest`. Without the fix, all four cases of `recordThatTheLeaderLacksIsNeverSilentlyLost` fail.
