# A schedule published increments on a base with a missing file

A backup that a command takes checks that every file of its base exists, and is full otherwise. A scheduled one [left that out](../decisions/layer-merges.md#checks-of-files), to save requests.
Until the next verification, `status` then named a recovery point that could not be restored. Verifications run for at most a tenth of the time, so that could last ten times as long as one of them.

Every backup now checks its base, and `CollectParts.checks_base` is gone. A file that is deleted later, or corrupt, is still found only by the next backup or verification.

**Cost.** By calculation, 4,000 shards with 18 layers take 144,000 requests for each backup, spread over 125 tasks. That is 41 million a day at an interval of 5 minutes. It was not timed.

**Test.** `RepositoryJobTest.scheduledBackupIsFullIfAFileOfItsBaseIsMissing`. The simulated repository had ignored `checks_base`. When it honoured the field, the test failed.
