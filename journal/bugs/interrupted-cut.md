# interrupted-cut: a signal during the cut left rows pinned for 10 minutes

**Found by** a model that read the code.

**How it showed.** In a test with real servers, the replicas still had the cut after an interrupted `BackupCut` was closed.

**Cause.** The command learned which replicas to release only from the result of the attempt, and the attempt went on after the interrupt.

**Fix.** An interrupt cancels the attempt, which starts no further round and returns the replicas that it knows. Those of earlier attempts are kept too.

**Tests.** `RepositoryBackupTest.interruptedCutLeavesNoRowsPinned`.

**Rejected.** Waiting for the attempt, which delays the exit by `--timeout` if a shard is down.

**Cost.** None. A replica that cannot be reached still unpins only after 10 minutes.
