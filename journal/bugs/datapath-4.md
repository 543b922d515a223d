# datapath-4: after one result of 20 kB, getAndSet of tiny rows failed as OVERLOADED

**Found by** a model that tested the fix of [resp-6](resp-6.md), which had caused it. No release has it.

**How it showed.** A Java client got one result of 20 kB, and then started 20,000 `getAndSet` calls on rows of 10 bytes. Between 450 and 2,790 failed.

**Cause.** After one large result, every write was sent without a limit until the next result. Each reserved 1 MiB on its server, so 31 ran at a time.

**Fix.** After a large result the limit is twice its size, and only for as many writes in flight as fit into 32 MiB. The others keep 16 KiB. A write that exceeds 16 KiB is repeated with that larger limit if there is one, and only then without any.
Twice the last size alone would have left the bug for a result of 500 kB.

**Cost.** A result that is more than twice the previous one can take three commits. In a burst of large results, those beyond the 32 MiB take two.

**Test.** `ResultLimitTest`.
