# known-45: a half-closed pipeline had only 1,024 of 20,000 writes applied

**Open.** Each cancelled write gets its error, and no acknowledged write is lost.

**Found by** a model checking the router on an overloaded machine, once.

**Cause.** An end of input that comes 50 ms after the router has read the last command counts as a client's timeout. The router has read a long pipeline only if its first writes are slow.
With a shard's quorum paused for 0.3 s, a half-close 0.2 s after 20,000 `SET`s gave 1,024 `UNKNOWN` and 18,976 `UNAVAILABLE`. After 0 to 0.1 s, or without the pause, all were applied.

## The attempt

Each read saved an [abandonment](../decisions/abandoned-writes.md), or the provisional one if the connection had one. A late end of input applied the saved one, and cancelled nothing unless the router had paused.
By reasoning that loses no write, because the writes run as if the close had arrived with the last command. So the error is not the only alternative to a lost write, unless another client has written the key.

The script's test then passed. Two of the 199 other tests of the router that were run failed, and the attempt was withdrawn:

- `RespConnectionTest.clientThatWaitedBeforeItsInputEndedHasGivenUp`
- `ReadAheadTest.connectionThatWaitsForAShardReadsOnAndSeesTheClose`

Both require that a client which times out and closes has its writes cancelled. Its close is the same FIN as the script's half-close, and only output tells them apart, of which there is none while the shard is slow.
So a router must treat both alike. With the attempt, each timed-out connection stays open until its write ends, for up to 1.8 s, and its whole pipeline still runs.
By calculation, 600 clients with a timeout of 100 ms then exceed a router's 10,000 connections while one shard is unavailable, which refuses the clients of all other shards. That was not run.

| Other option, not built | Why not |
|---|---|
| Abandon the writes as of the late close | If the network has delayed that close, they could undo a later write. |
| Cancel only from 1 s after the last command | It moves the bug to that delay, and has the attempt's cost for every client with a shorter timeout. |

**Left to try.** The attempt, with a limit on the number of such connections, beyond which the oldest is cancelled. It also needs one saved abandonment for each router thread and tick, because each is a copy of all servers' times.

**Tests.** `LateHalfCloseTest.writesBeforeALaterHalfCloseAreApplied` is expected to fail, and `writesBeforeAHalfCloseWithin50MsAreApplied` shows the limit. Both use a fake clock.
Four tests of `RespHalfCloseTest` use real sockets, so a stall between their last command and their half-close can trigger the bug. They assert on the first attempt in which that took less than 25 ms.

The `UNKNOWN` outcomes at twice the sustainable rate were not examined.
