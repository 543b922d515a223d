# nights-2: two overlapping backups both exited 75

- **Found by** a model testing nightly operations, in 1 of 35 pairs that began within a second.
- **Cause.** The second backup discarded the first one's record, and reused its sequence number. If its random suffix was lower, the first wrote its record again, the second yielded to that, and the first failed at its commit.
- **Fix.** A new id is also above those that its process has discarded.
- **Cost.** Sequence numbers can have gaps.
- **Test.** `CatalogTest.newBackupDoesNotYieldToOneThatItHasDiscarded`.
