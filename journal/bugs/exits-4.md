# exits-4: a refused role gave exit code 75 for good, or 3 after the rows were written (fixed in 0.8.0)

**Found by** [`RepeatedCommandsTest`](../decisions/repeated-commands.md), in its first complete runs.

**How it showed.**

1. `restore` as a `monitor` exited 75 at every repetition.
2. `import` as a `writer`, while the coordinators did not answer, wrote all rows and exited 75. Its repetition exited 3 as refused, although the rows were there.

**Cause.** A shard's refusal of a role was reported as retryable, like any failed read. A `monitor` passes the restore's queries, and is first refused by a shard.
An import learned of its role from the audit record, which is optional. Without that, only its final check of the shards' entries needed the operator's role.

**Fix.** `Failures.awaitResult` reports the refusal of a role as rejected. If the audit record of `import`, `export` or `snapshot` is not confirmed, the command first sends an empty check of entries to shard 0. Any of its servers refuses a role, also without a leader.

**Cost.** While the coordinators are down, those commands take one more connection and query. If shard 0 does not serve either, they begin one `--timeout` later.

**What is left.** If neither the coordinators nor any server of shard 0 answer, a writer's import into other shards still writes its rows before it is refused. That role may write them anyway.

**Test.** `RepeatedCommandsTest`, with the roles `monitor` and `writer`. Both failed without the fix, the first by never ending.
