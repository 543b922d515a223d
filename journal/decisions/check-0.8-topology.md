# Check of routing without a coordinator leader

A model that did not write them attacked the fixes of [traffic-1](../bugs/traffic-1.md), [traffic-2](../bugs/traffic-2.md) and [traffic-3](../bugs/traffic-3.md) (a904a15d) on real processes.
It saw no wrong or missing row, and no revived user. It confirmed one cost that traffic-2 had predicted: [hints-1](../bugs/hints-1.md).

## What held

| Run | Result |
|---|---|
| Marked volumes restored beside a server that was never stopped | No row was served, and `restore --volumes` named that server. After its stop, the restored rows. A Java client that had connected meanwhile got `HISTORY_CHANGED`. |
| Unmarked volumes, and a survivor with a later replica of a restored shard | The command refused, as documented, and that shard's rows stayed unavailable. The routers took the discarded topology, and gave it up once the coordinators had a leader. |
| Unmarked volumes, and a survivor whose topology had retired the restored shard | The restored rows, before and after the command, and after two `shard add` that used the discarded id again |
| TLS, and a server and a coordinator that had missed `user remove` and `shard add`, without a quorum | All rows through every router and a Java client. Every server refused the user. |
| A hint to a shard that was then retired, beside a lagging coordinator | All rows, also by `SCAN` |
| 11 shards added and 11 drained, while the coordinators' leader was paused for 2 s in every 5 s | No write failed. `SCAN` had no error, and every router returned the 4,920 written rows. |
| Then two coordinators and a server lost, and `recover --lost-nodes` | All rows before and after it, through the routers and an open Java client |
| Two servers of this build among nodes of 0.7.0, a lagging coordinator, and six reshards that it had missed | All rows by `GET` and `SCAN` through all four routers, and through a Java client of this build. A client of 0.7.0 read them all with a quorum, and none without, which is traffic-2. |
| 19 test classes of `cli`, `runtime/server` and the client about routing, histories, users and cluster files | All 56 tests passed. |

## A failure of `lost-coordinators` at a load average of 350

At 211e0020, after the last recovery, one router did not return 2,758 rows within 60 s. The coordinators aborted stalled moves from shard 0, and their leader handed over because it reached only 3 of 4 servers.
**Starvation reproduces all three signs, and no lasting fault appeared.** That run did not record its errors, so its cause is inferred. These runs repeated that round, at 3f5db59a:

| Run | Result |
|---|---|
| Six recoveries, with one server or coordinator paused for 3 to 18 s at the first refused link or at the change of history | All four routers had returned all rows within 20 s each time. No move stalled. |
| Six recoveries, each followed by 45 s in which every node ran for 6 to 12% of the time | Up to 99% of the sampled reads failed. 1,800 moves were aborted, and the leader handed over twice for its links. All routers had returned all rows 2 to 21 s after the pauses ended. |
| **No recovery:** only the restart of the servers, then 75 s at 5% | The test's own check failed with 1,163 missing rows, mostly "shard 0 has not replied" and "has no reachable leader". 807 moves were aborted. All rows were readable 1.2 s after the pauses ended. |

That round is the most exposed one: the servers' JVMs are cold, and shard 0 holds nearly every row while it donates three quarters of them.
By reading, no refusal outlives a change of history. It is decided for each handshake, a link tries again within 1 s, and a node that leaves a history closes all its connections. The transport has not changed since 211e0020.

The test is unchanged, so it can fail again on a machine that gives its nodes that little time.

## Tests

| Test | Verdict |
|---|---|
| `TraceAlteration.DIRECTIVE_OMITS_MOVE` | Justified. It skips only traces in which the altered list can be valid, still takes up to five, and fails if it finds none. |
| `MovedTablesTest.manySmallCopiesEndInAboutAsManyFilesAsTheirBytesFill` | The race was real, and the bound and the rows are the same. It is narrower: the merge now follows a reopening, so it no longer shows that the store which ingested the files merges them when its moves end. |
| `refusals.py` | Justified. Each definite reply is judged as before, and a `SET` that never gets one still fails. The final `DEL` is not repeated, so its timeout on an overloaded machine would still fail the probe. |
| `ScriptedCluster`, `FakePort` | One records addresses, and the other repeats handshakes for a late endpoint. No assertion changed. |
| The added `TopologyFromServersTest` and `RoutingWithoutQuorumTest` | Both use simulated time, and start no process or thread. They passed. |
