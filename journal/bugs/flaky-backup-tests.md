# Two backup tests failed now and then

**Found by** the full test run, once each in nine runs.

## `LayerMergeTest.verificationRecordsNoPartThatAFullPartHides`

**How it showed.** The list of unverified parts had shards 1, 0, 2 instead of 0, 1, 2.

**Cause.** `ParallelTasks.runTasks` returned its results in the order of completion. The first guess, a random fixture, was wrong.

**Fix.** It returns them in the order of its inputs, so no caller's result depends on the threads' timing. The first failure still interrupts the other tasks. The test is unchanged.

**Test.** `ParallelTasksTest.resultsHaveTheOrderOfTheInputs`.

## `RepositoryBackupTest.backupTakesANewCutOnceNoTwoReplicasHaveTheFirst`

**How it showed.** The backup kept its first cut, although the test had released it on two replicas.

**Cause.** The test was wrong. A follower applies entries 40 ms late, and on an idle machine the release came before that. The pause's round of renewals then registered the backup again, and the follower pinned the cut when it applied it.
Two replicas had the cut, so the product was right to keep it. With a probe before each release, the followers had not yet pinned the cut in 24 of 30 repetitions, and 3 of those failed.

**Fix.** The test waits until a replica has pinned the cut before it releases it there. Its assertions are unchanged. 60 repetitions then passed.
