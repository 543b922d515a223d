# A drain never moved while the leaders' link dropped large packets

**Found by** a model that recorded requests under faults.

**How it showed.** With packets above 1,500 bytes dropped between the two leaders, a drain had moved nothing after 90 s, aborted no move and named no wait.

**Cause.** The answer to a small probe counted as proof that the link works, so the donor never [handed over](stalls-4.md). Batches that timed out counted as progress.

**Fix.** Only the answer to a batch clears the suspicion. Timeouts count as failed batches, of which three in a row end the move's progress. The donor also hands over if the recipient has refused five of the leader's own files in a row, each after 4 s or more. A handover after three hid the stall where no replica's link worked.

**Cost.** A donor can hand over needlessly if a recipient refuses its files slowly for another reason, at most once for five such refusals.

**Test.** `StagedCopyTest.donorHandsOverIfOnlySmallMessagesReachTheRecipient`.
