# token-1: a very large file in place of the cluster file ended a running node

- **Found by** a model testing the fix of [drain-1](drain-1.md), which caused it, before any release. A file of 500 MB ended every node with a heap of 400 MB.
- **Cause.** The watcher read the whole file before the parser checked its size.
- **Fix.** It reads at most the 8 MiB that the parser accepts, and one more byte.
- **Test.** `ClusterFileWatcherTest.ignoresAFileThatFitsIntoNoArray`.
