# known-45: a half-closed pipeline had only 1,024 of 20,000 writes applied

**Left as it is.** The manual says that a half-close may cancel the unanswered writes, and each of them gets its error.

**Found by** a model checking the router on an overloaded machine, once.

**Cause.** An end of input that comes 50 ms after the router has read the last command counts as a client's timeout. The router has read a long pipeline only if its first writes are slow.
With a shard's quorum paused for 0.3 s, a half-close 0.2 s after 20,000 `SET`s gave 1,024 `UNKNOWN` and 18,976 `UNAVAILABLE`. After 0 to 0.1 s, or without the pause, all were applied.

| Option, not built | Why not |
|---|---|
| Wait longer than 50 ms | The writes would run as abandoned from the arrival of the close. If the network has delayed that close, they could undo a later write. That trades an error for a lost write. |
| Abandon them as of the last input | It is safe, but each busy connection would need a timer and a copy of all servers' times. A script that ends with `QUIT` and does not half-close needs neither. |

**Test.** `RespHalfCloseTest.clientThatClosesItsOutputAfterALongPipelineGetsEveryReply` had this race between its own two calls. So had three other tests of that class. Each now measures the time from its last command to its half-close, and asserts on the first attempt in which that was below 25 ms.

The `UNKNOWN` outcomes at twice the sustainable rate were not examined.
