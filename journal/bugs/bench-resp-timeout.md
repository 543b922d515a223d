# bench-resp-timeout: `bench` did not finish beside a paused router

**Found by** a model running the benchmark with faults, which listed it as an open problem.

**Cause.** The RESP client of `bench` had no timeout. A paused server's kernel keeps its connections open, so their operations never ended.

**Fix.** A connection that awaits a reply and gets none for 30 s is closed, and its operations end `UNKNOWN`. A running router answers sooner, even while it waits for memory.

**Cost.** An operation that would have been answered after a pause of over 30 s now counts as failed.

**Test.** `RespConnectionTest` of `verification/bench`.
