# Check of the last four fixes of 0.8

A model that had not written them attacked 5d54d58d, 9ce33cfb, 6238f02a and a661824c on real processes, at a load of 50 to 140 on 32 cores. No run showed a lost write or a wrong answer.
"Before" is the same build with the former `CloseDetector`, and without owner searches.

## latest-1: the cost of the second fix of [segments-1](../bugs/segments-1.md)

A connection sent 100 `SET`s a second (23 kB/s) without waiting for replies, while another wrote five of its keys every 0.2 s. The router stopped once for 1.6 s. A TUN device was the link, with round trips of 2 and 40 ms.

| Link and keys | Failed writes in the next 30 s | Slowest reply | Before, and 0.7.0 |
|---|---|---|---|
| No loss | 0 or 1 | 1.9 s | No error, at most 2.2 s |
| 0.1% loss, 20 keys | 0 to 114 | 4.2 s | No error |
| 0.1% loss, 500 keys | 5 | 2.4 s | No error |
| 1% loss, 20 keys | 224 and 271; at 40 ms most replies were still outstanding | 22 s | No error |
| 1% loss, 500 keys | 17 and 30 | 15 s | No error |

These are single runs. A second run with 1% loss failed likewise, and one without the stall had no error. The errors were `UNAVAILABLE`.

Any input within 5 s of a loss resets the quiet intervals, and the 8 MiB that also end the state take 6 minutes at this rate. The fix names these errors as its cost, but not the delay. A revert would bring back the lost writes of segments-2.

In two runs only the shard's server was stopped, and lossy streams of 1,000 `SET`s a second had 68 and 366 such failures, some as `UNKNOWN`. One run before the fix had none.
Two clusters shared two cores then, so the router may have stalled by itself; that is untraced. The drivers did not compare rows, so they show only availability.

## What held

| Fix | Trial | Result |
|---|---|---|
| segments-1 | Clients that wait for replies: single writes of 20 kB, and pipelines of 16 and 100. Round trips of 2 to 130 ms, no loss or 1%, with and without TLS, and a stall of 1.6 s. | No error. The slowest reply took 3.3 s, and 2.6 s before. All were back at their former latency 6 s after the stall began. |
| [hints-1](../bugs/hints-1.md) | 3,000 rows in 4,096 chunks, with hints to a dead shard and no quorum. The map's owner was silent for 9 s, and then resumed. | All rows within 1.2 s; without searches 1,369 after 21 s. While the owner was silent, the cluster sent 77 KiB/s, and 80 without searches. Idle traffic was 60 KiB/s before and after. |
| [pins-1](../bugs/pins-1.md) | Its script. | `--as-of` exits 3. |
| [arrivals-1](../bugs/arrivals-1.md) | Its script. | No stale row. |
| arrivals-1 | The coordinator restarts, one shard is down, and `recover --lost-nodes` continues another. | The command exits 75, and `status` names the silent shard's server. Once that is declared lost, the continued shard serves. |

By reading, each search ends by its query's deadline and frees its slot, and a refused search changes no route. The role `writer` may read too.
Not tried: a user who may not read, a mixed cluster with 0.7.0, and pending backups on S3.

## Review of the tests

The added tests run on virtual time or on files, with no threads or sockets, so they have no race. All six classes passed once.

| Test | Verdict |
|---|---|
| `LossyBacklogTest` | Sound. Its only live client waits for replies, so no case shows latest-1. |
| `RouteRefreshTest` | Only a parameter was added. As strict as before. |
| `RoutingWithoutQuorumTest` | The scan's assertion moved into a method, and job ids are numbered. As strict as before. |
| `BackupsByTimeTest` | Only additions. |
| `TrustedDonorTest.donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback` | Justified: its former setup no longer opens the gate. Its assertions are unchanged. |

## Tests that lost lines

Another model, which had written none of them, read the 13 tests that the fixes after 8b5df027 had shortened. Eight are as strict or stricter.

| Test | Verdict |
|---|---|
| `ContradictingShardsTest` | Weaker. Its export expected exit code 75 and no cause, instead of 3 with "two shards claim". |
| `RespHalfCloseTest` | It repeated an attempt until its own client had half-closed within 25 ms, which left [known-45](../bugs/known-45.md) untested. |
| `VolumeMarkerTest` | It asserts that a retired credential returns, which [known-22](../bugs/known-22.md) proves unavoidable. |
| `CloseDetectorTest`, `DeleteRecordConfirmationTest` | Each lost one assertion, and changed a setup or wait, with its fix. Justified. |
