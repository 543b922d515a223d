# resp-6: concurrent getAndDelete calls deleted rows and lost their values

**Found by** a model testing the clients. One Java client called `getAndDelete` on 600 rows of 1 MiB, on a healthy cluster. Between 27 and 160 calls ended `UNKNOWN`, with their rows deleted.

**Cause.** Reads waited for space in their link's queue, but writes that return a value did not. The link dropped the replies beyond 64 MiB, and the shard, which keeps 4 MiB of large results, had dropped them too when the retries came.

**Fix.** The leader reserves the largest possible reply before such a write enters the guard: 32 MiB for each peer, and only while the link has space (`ReplyReservations`). A write that waits 250 ms is refused unapplied, and its sender retries. That protects clients of 0.7.0 too.

Without a limit on the result, 31 writes fit. So the Java client sends a limit of 16 KiB while its results are small, which lets 2,048 fit, and repeats a write that exceeds it. The shard records that refusal, so only the repeat can have an effect.

| Option | Why not |
|---|---|
| Limit the writes in the Java client only | Older clients and `execute` would still lose values. |
| Admit a write while the link has space | A burst arrives while the link is empty. |
| Let the writes wait in `ReadScheduler` | A frozen chunk's writes hold their reservations for a second, and would block all reads of that peer. |
| Refuse a waiting write as `NO_REPLY_SPACE` in every case | A sender with a limit takes that code for a recorded result and sends a new write, although an earlier attempt may have run. It gets `OVERLOADED`. |

**Cost.** The first large value after small ones takes two commits. A client of 0.7.0 has 31 such writes in flight on each server.

**What remains.** If the connection or the leader fails while more than 2 MiB of one shard's results are in flight, their retries can still end `UNKNOWN`. The error says that the write has run, and the manual lists the limit, because a larger one would add to [resp-3](resp-3.md#not-fixed). `TransactionTest.retryWhoseValueWasDroppedReturnsNoOtherValue` shows it.

**Tests.** `RequestPathTest.writesThatReturnValuesEnterTheLogOnlyWhileTheirRepliesFitIntoALink`, `writesWithSmallReplyLimitsDoNotWait` and `writeThatGetsNoReplySpaceIsRefusedUnapplied`; `JavaWritesTest.largeValueIsReturnedAfterSmallOnes`.
