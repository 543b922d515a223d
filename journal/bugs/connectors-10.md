# connectors-10: A writer's `import` and a reader's `export` ran unaudited, and then exited 75

**Found by** two models testing roles (also reported as week-3). Both did all their work, and then failed their last check, which only operators may request. No repetition could succeed.

**Cause.** The refusal of the audit record for the caller's role was treated like a missing quorum.

**Fix.** `export`, `import` and `snapshot` exit 3 on that refusal, before any row. An export from a repository needs no role, and only warns as before.

**Test.** `UserRolesTest.exportAndImportOfAnApplicationsUserAreRefusedBeforeAnyRow`.
