# Check of the changes to routes, scans and the write path

A model that had not written them read 680c9a7c, 98dbaee0, a09eaaba, 050e3074, 7b41c45b, 4ca3a804, fe1d1a40 and 3dad872c, and ran them as separate processes on an overloaded machine.

## What failed

**A half-closed pipeline can undo later writes on a router that is short of memory, even on loopback.** With `-Xmx384m` and 28 deep pipelines, a client sent 1 to 6 MB of `SET`s, half-closed, and wrote some of those keys through another router.

| Build | Later writes that were undone |
|---|---|
| 0.7.0 | 49 and 83% |
| Before 98dbaee0 | 3 and 4%, while 26 and 42% of the live pipelines' writes failed as `UNAVAILABLE` |
| With these changes | 12 to 15% in five runs, one of them with trace output |
| The same, with a full close or without the other pipelines | None of 5,840, and none of 6,960 |
| An experiment that refuses output as a proof while reading is off | 2% |

`CloseDetector.isComplete` accepts output as a proof until the connection has not read for 250 ms in all. Each of 32 traced false proofs came before that, up to 1.7 s after the socket was last empty.
No write was undone once the router's machine had acknowledged the close. So the code follows [its rule](../../docs/internals/connection-proofs.md), but the half-close was delayed by the router and not by a slow link.
The experiment kept the throughput. It was not adopted, because it leaves part of the loss and fails `withheldBytesProveAClientWhoseInputCannotBeRead`.

**The checks for scripts pass before a restarted server's ports open**, as the manual says. Over HTTP, `can-restart` approved the next server that early in 1 of 6 restarts, and `health` passed in 2 of 2.

## What held

| Run | Result |
|---|---|
| 100 s of recorded RESP and Java load with reshards, drains, step-downs and scans, and 42 faults: partitions, lossy links, pauses and restarts | The linearizability and scan checks passed. |
| The same with nodes of 0.7.0 beside new ones, two splits and 31 faults | They passed. |
| A rolling upgrade from 0.7.0 with one rollback, the finalization and another rolling restart, with 24 shards, 140,000 chunks and continuous reshards | 79 full `SCAN`s over changing routers had no missing or repeated key. 12,059 reads and the exports of both command lines were right. |
| Reads and `SCAN` while the former owner has no quorum, also after `restore --volumes` and `recover --coordinators` | All were right within 0.4 s. |
| Deep pipelines on a small heap | No sampled write that failed as `UNAVAILABLE` was applied, and no acknowledged one was missing. |
| SIGTERM during the delay of the ports, three times | Exit code 0, and no lost write |

A Java client that stays open through a restore of volumes was not tried.

## Tests

| Changed test | Verdict |
|---|---|
| `backlogThatTheRouterHasNoMemoryToReadIsNotConfirmed` | Justified and as strict. Its premise now takes three quarters of the budget. It still fails if output counts as a proof without reading after a delay. `backlogThatIsStillArrivingIsNotConfirmed` covers the former quarter. |
| `connectionThatCanNeitherReadNorReplyConfirmsNothing` | The same. It still fails if a connection that does not read needs no output for a proof. |
| `livePipelineIsConfirmedWhileMemoryIsShort`, `StaleRoutePagesTest` | Stricter: expected failures became assertions. |
| `RowCacheTest` | Only a signature changed. |

The commits add no process test. Their tests of delays use a frozen clock.
Of the process tests, only `WebPageTest` has 16 or more replicas on a server, and it restarts none.
