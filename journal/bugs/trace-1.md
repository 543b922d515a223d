# trace-1: SIGTERM during a node's start blocked the process for good

**Found by.** A model that recorded clients' requests while it restarted real servers under writes.

**How it showed.** A server that got SIGTERM before it listened neither exited nor listened, and kept its directory's lock until `kill -9`. Without a compaction in progress it exited with 143.

**Cause.** The shutdown hook was registered last. Before that the JVM exited by itself, and joined RocksDB's threads while one of them waited to call a Java listener.

**Fix.** The hook is registered before the data directory opens. Until the node listens, it cancels RocksDB's work and exits with 0. RocksDB compacts before its `open` returns, so the cancellation waits for an open in progress, and allows no later one.
An exit for a configuration error cancels that work too.

**Cost.** Such a SIGTERM waits for the state store to open. It leaves no shutdown token, so the next start is one after a crash.

**Limit.** A signal before the hook exists, while the JVM loads the program, still gives 143. RocksDB is not running then. Of 65 starts that the finder's script interrupted, 64 exited with 0, one with 143, and none blocked.

**Test.** `ProcessEnvironmentTest.sigtermWhileTheStoresOpenEndsTheServerWithZero`.
