# known-20: two messages gave wrong advice

**Found by** a model that turned the project's recorded faults into tests.

**Fixed.**

| How it showed | Cause | Fix |
|---|---|---|
| With empty coordinators, `status --json` and HTTP errors advised `--bootstrap`, although the servers had a history. | The empty replica words its own remedy, and does not know of that history. Only the text output hid it. | If the refusal names `recover --coordinators`, `RecoveryAdvice.replaceBootstrapAdvice` makes it that replica's remedy. |
| A backup said that its cut "needed a pause of up to" the maximum, although its first attempt was fast. | The notice followed from the limit, which a backup takes over from the one before. | A first attempt that fits the default pause gets no notice. |

**Tests.** `BootstrapAdviceTest`, and `RepositoryJobTest.laterBackupBeginsWithTheRaisedPauseAlsoAfterAFailover`, which failed before the fix. `GET /v1/node` still has the replica's own wording, which begins "If the cluster is new".
