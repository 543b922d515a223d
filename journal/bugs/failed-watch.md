# A failed first WATCH is forgotten

**Found by** two models reading the code, one testing the design's assumptions and one the clients. A test then showed it: `WATCH a` fails, `WATCH b` succeeds, and `EXEC` writes `a` without a check. `WATCH` does not fail in Redis, so a client may ignore its reply, and lose an update.

**Cause.** A failed first `WATCH` cleared the watch, so that the connection could go on with another tag. A first `WATCH` with `CROSSSLOT` or a long key left no trace either, and nor did any `WATCH` that the parser refused.

**Fix.** Each of them makes the next `EXEC` reply null, unless `UNWATCH` or `DISCARD` comes first. Null and not `EXECABORT`, because a pool may have passed the connection to an unrelated transaction, which then retries. Watching the same key again does not help, because the client may have read it in between.

**Test.** `FailedWatchTest`.

**Cost.** A client that repeats a failed `WATCH` without `UNWATCH` runs its transaction once more.
