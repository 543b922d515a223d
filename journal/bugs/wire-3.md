# wire-3 and archive-1: an HTTP import went on after its final answer

**Found by** a model testing the wire protocols, and by one testing backups. After its node's restart an import was answered "the operation has ended", ran for 9 to 14 s more, and overwrote 100 of 100 later writes.

**Cause.** Nothing tied the child process to its node.

**Fix.** The child exits when its standard input, a pipe from the node, ends. It also holds a shared file lock, which the restarted node awaits before it records any end. A child that gets
the lock only after that fails its first write to the dead node's pipe, before it does any work.

**Cost.** A paused orphan blocks its node's backup routes. A node that has left the cluster but still runs is not covered: its operation counts as ended.

**Tests.** `HttpBackupTest.importOfAKilledNodeHasExitedAtTheFinalAnswer` and `BackupOperationLogTest`. A first test blocked the import on a FIFO, which `import` refuses.
