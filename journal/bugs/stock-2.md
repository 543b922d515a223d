# stock-2: a write that Lettuce had timed out undid a later one

**Found by** a model testing stock clients. Lettuce throws after 60 s and keeps its connection. Its `SET` had waited in a paused router, or behind 200 `GET`s of a key without a quorum, and then overwrote the client's later `SET`.

**Cause.** A command's 1.8 s begin when it starts, and nothing limited its wait before that. The design had assumed that every client closes after a timeout.

**Fix.** Such a client sends no sign, so only a clock can help. A write fails if outages have kept it waiting for 30 s. `OutageClock` counts the router's pauses and the time of the connection's failed operations.

| Option | Why not |
|---|---|
| Count all waiting | The tail of a healthy bulk load would fail. |
| Run an old write as abandoned | That load would still fail after each move. |
| A limit of 1.8 s | Every short pause or outage would fail the queued writes of waiting clients, for healthy shards too. |
| Close the connection | Lettuce resends its other commands, which are then second writes. |

**Cost.** A client that would have waited gets `UNAVAILABLE` for such writes, and for all that the router reads in the first second after a pause of 30 s.

**What remains** belongs to [wire-1](wire-1.md): a shorter timeout without a close, and a wait for memory, behind successful commands, or in the socket beyond what the router reads ahead.

**Test.** `OutageClockTest`.
