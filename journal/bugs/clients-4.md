# clients-4: a client that read no replies turned SIGTERM into a crash

**Found by** a model testing clients. The server exited 0 after 8.2 s without a shutdown token, so its shards later needed all three servers.

**Cause.** The token was written only after every connection had drained, and the drain had no timeout of its own.

**Fix.** The drain ends after 5.5 s, and the token follows. The outer timeout, now 7.5 s, is left for a hung disk and logs a warning.

**Cost.** Requests in flight have 5 s instead of 8. **Test.** `RestartBesideDeadNodeTest.clientThatReadsNoRepliesDoesNotPreventTheShutdownToken`.
