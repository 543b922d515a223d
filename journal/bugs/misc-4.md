# misc-4: `recover` printed a stack trace for a refused token

**Found by** a model testing the operator's tools.

**How it showed.** During a token rotation it exited 1 with a `CompletionException`.

**Cause.** `WaitingGroups` asks the nodes in parallel, and did not unwrap their refusal.

**Fix.** It does, so the command exits 3 with the reason.

**Test.** `TokenAccessTest.tokenDecidesWhichCommandsSucceed`.
