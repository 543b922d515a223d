# known-27: clients that stall after 3 MiB block large values for over a minute

**Found by** a model [checking the RESP changes of 0.7](../decisions/check-0.7-resp.md), with 600 clients that each stalled inside a command or a transaction.

**Cause.** Most of them held a part of their bytes while they waited for more, so their stall did not show. Only the holder of the overdraft got as far as its stall, and one was closed every 0.5 s.

**Fix.** A connection that holds over 256 KiB may wait 10 s in total for the memory of one command. The command then gets `OVERLOADED`, its bytes are freed, and the rest of it is skipped. A transaction with a refused command frees its queue at once. [Other waits](connectors-2.md) have 25 s, so they outlast these.

**Test.** `MemoryWaitTest.clientsThatStallInsideLargeCommandsReleaseTheirMemoryWithinOneTimeout`. On processes with `-Xmx384m`, a `SET` of 1 MB behind 600 such clients succeeded after 8.4 s, and the next after 1.2 s.

**Cost.** Correct clients that overload a router with such commands for 10 s get `OVERLOADED` too. Large values still wait up to 10 s behind each such wave of stalls.
