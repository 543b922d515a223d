# The main job at full size, in the release of 0.8.0

## Question

Does the release keep every promise with 400 servers, 4,000 shards, 1.8 million chunks, 60,000 writes a second, 250 moves at once and a leader fault every 3 s, when some chunks are full and move?
Does a restore at that size return every row? Did [the fix of RESP's connection proofs](../bugs/resp-at-full-size.md) end the failed operations of [the last run](full-size-0.8.0.md)?

That run had no full chunks, and did not compare the restored rows. One machine carries a thirtieth of the load, and has neither a network nor zones that lose power. The RESP failures appeared only at this size.

## Answer

**Every check passed. RESP fails far fewer operations, but not none.** This is **one run** of 575ce79d, made by a model.

| Check | Result |
|---|---|
| Histories | All 31 passed: 14 of the load, 3 of the stops and 14 of the preload. They include the final read of every preloaded or written key. |
| Java clients | None of 24.6 million writes failed. The slowest took 2.8 s. |
| Nodes | None crashed, through 177 faults of the leader and a zone's power loss. |
| Full chunks | All 280, of 64 MiB each, changed their owner at least once: 293 moves. |
| Stops | All 434 succeeded, 296 of them beside 200 moves or more. The slowest took 341 ms under step-downs, 227 under kills and 528 under pauses. |
| Restore | All 8,420,901 rows (24 GiB, three layers) equalled the source's, and none was added. |
| The two backups under load | Each was one instant of a history of 605,699 inserts, within an interval of 125 and 159 ms. |

**The restore was compared with a full read of the source,** made after the load had ended, while the last incremental backup ran. It compared each key and the SHA-256 of its row.
The backups under load were not restored by themselves. They were checked only against those inserts, which 16 further RESP connections sent one at a time. That is 1,300 inserts a second, so a cut that is slightly late on a single shard can escape.

Both checks can fail. On 12 servers, the comparison named a changed, a deleted and an added row that were planted after the restore. The check of the cuts failed on this run's data once a saved key was removed. `verification/machines/tests` has such cases.

### RESP

| Failed operations | The last run | Now |
|---|---|---|
| At the power loss, which closes the connections to that zone's routers | 3,274 | 3,014 |
| Otherwise, while the zone was down or returning | 1,704 | 52 |
| Rebalance with stops | 372 | 0 |
| Drains, and the backups under load | 762 | 69, all within 2 s of the drains' end |
| Reshards | 0 | 36, with four times the chunks and full ones |
| Between the phases, as when the load began | About 2,000 | 0 |

The long episodes of one loader did not recur. Of the 157 timeouts in 4.0 million writes, 107 said that the shard had no reachable leader, 28 that it had not replied, and 21 that it had not received the confirmation in time.
In the same phases the slowest Java writes took 2.0 to 2.8 s, and RESP gives up after 1.8 s. The unthrottled preload of the full chunks also had about 2,300 refusals through RESP, which `bench` retried.

**This does not prove the fix.** Other tenants took 2% of the servers' time instead of 14%, and their stalls had been the trigger. The median write took half as long as in that run, so the latencies below show no gain of the code either.

## Setup

As in [the last run](full-size-0.8.0.md#setup), with four machines for the repository. The median link carried 170 MiB/s, and each of the repository's 164. The run took 696 cores for 19 minutes, 8 of them under load.
Twelve loaders used the Java client and two RESP. The stages were those of [the manual](../../docs/performance.md#run-it), in the order of the table, with `load --full-chunks 280`, and with `digest`, `compare` and `cuts`.

All 4,000 shards had rows until the reshards. **These left the rows on 1,000 shards for the full backup,** and the later rebalance spread them to 1,716. The restore filled all 4,000 again.

## Phases

**Least** times are counted as [before](full-size-0.7.0.md#phases), with a median write of 6.5 ms. Write latencies are those of the Java clients. The balancer also ran during the reshards.

| Phase | Leader faults | Time; least, s | 50% / 90% / all servers finished, s | Stops and aborts, ms | Writes p50 / p99 / max, ms | Failed RESP | Computing / sending / disk / stolen / idle, % | What it waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| Stopped | None | 12 | | | 6.5 / 33 / 684 | 0 | 18 / 30 / 6 / 2 / 44 | The server with most of the slowest writes was 81% busy. |
| Rebalance with 193 stops: 413,000 chunks, 8 of them full | Mixed | 79 | Unfinished by design | p50 35, p99 408, max 528; least 13 | 6.5 / 44 / 740. To moving chunks: 12 / 279 / 648 | 0 | 18 / 32 / 6 / 2 / 42 | The slowest stop met a paused leader. 26 faults gave 26 terms. |
| Further rebalance: 513,000 chunks, 68,000 moves | Mixed | 48; 8.9 for 250 slots and five commits a move | Ended by the script's timeout | | 6.8 / 34 / 468 | 0 | 17 / 32 / 6 / 2 / 42 | 206 open moves: 32% queued at the donor, 24% frozen, 23% copying, 21% committed. |
| Reshard of all chunks, aborted at a fifth | Step-down | 2.9 | | Abort: 127 | 9.6 / 141 / 925 | 0 | 23 / 34 / 5 / 2 / 35 | |
| Reshard of 25%: 5.9 GiB, 70 full chunks | Step-down, kill | 14; 0.5 | 14 / 15 / 15 | | 7.5 / 122 / 2,194 | 0 | 21 / 34 / 6 / 2 / 37 | 96% of the moves waited for the job's other copies. The barrier over 2,777 shards took 544 ms. One server, 82% busy, had a replica for 120 of the 200 slowest writes. |
| Reshard of the other 75%: 16.9 GiB, 210 full chunks | Mixed | 27; 1.5 | 15 / 23 / 26 | | 8.3 / 705 / 2,613 | 14 | 22 / 35 / 5 / 2 / 35 | 99% waited for the other copies. The last servers had under a third of the median's work, and were not busier. The slowest write came before the cutover. |
| Full backup of 6.8 million rows: 22.6 GiB, 3.0 stored | Step-down | 36; 4.7 | 29 / 34 / 36 | Its hold: 438 | 6.5 / 293 / 876 | 0 | 21 / 30 / 5 / 2 / 42 | 18 s until the cut: 5.5 for six servers that did not open the repository in time, and three attempts. The last servers had 1.1 to 1.7 times the work. |
| `verify --new` | Step-down | 12; 4.7 | | | 6.2 / 40 / 308 | 0 | 18 / 30 / 5 / 2 / 44 | The repository's machines were 36% busy. |
| A zone without power for 52 s (134 servers, 2 coordinators), during a rebalance and a reshard with 145 stops | Step-down | 63, from 18 s before the loss | | p50 24, p99 72, max 100 | 11 / 189 / 2,685 | 3,066 | 22 / 38 / 6 / 2 / 33 | One server, 79% busy, had a replica for 108 of the 200 slowest writes. |
| The zone's return, until `health` passed | Step-down | 36 | | | 7.9 / 61 / 788 | 0 | 23 / 32 / 5 / 2 / 38 | Not traced. The busiest machine was 89% busy. |
| 64 drains of empty shards | Step-down | 3.1 | | | 22 / 433 / 2,026 | 69 | 38 / 34 / 5 / 3 / 21 | All servers flushed and compacted at once; see below. |
| Incremental backup of 2.7 million rows | Step-down | 19; 0.6 | 13 / 15 / 20 | Its hold: 825 | 7.5 / 110 / 2,316 | 0 | 22 / 32 / 5 / 2 / 38 | 8 s until the cut, 4.7 of them for the repository's opening. The slowest write began during the drains. |
| Reshard of all chunks with 96 stops, aborted after it had copied all | Mixed | 48 | | p50 27, max 144 | 7.9 / 68 / 2,818 | 22 | 21 / 34 / 6 / 2 / 37 | 87% of the moves waited for the other copies. It changed no owner. |
| Last incremental backup, of 1.6 million rows, without load | Step-down | 12; 0.3 | 8 / 10 / 12 | Its hold: 737 | | | 17 / 14 / 0 / 1 / 67 | The read of the source ran beside it. The last servers had up to 3.8 times the work. |
| Restore of 24 GiB, without load | None | 28; 5.6 | 23 / 24 / 27 | | | | 29 / 12 / 0 / 1 / 58 | Compilers took 0.23 of a core, and the repository's machines were 39% busy. The last server had 2.7 times the work, and lost 32% to other tenants. |

In the 500 ms after a step-down the further rebalance committed at 82% of its steady rate of about 1,500 moves a second, after a kill at 81%, and after a pause at 22%. Each figure is of five faults.

## Faults that the run showed

None loses data or gives a wrong answer, and none is fixed.

1. **RESP's remaining timeouts,** above. They were not traced.
2. **Each new topology makes every server flush its store at once** (`ServerNode.onCoordinatorHeartbeat`). When the drained shards retired, all 400 servers flushed, and compactions took 0.3 of a core on each for 3 s.
   On nine servers, one drain made all six without a replica of its shard flush, in three runs and in one of 0.7.0.
3. **`export --keys-file` reads an S3 repository with one request at a time.** 57,000 keys took 160 s, so the stage `cuts` did not finish. Both backups were instead exported whole by `--range` on 14 machines, in 37 s, and given to its `check_cut`.
4. **A false warning.** Three servers logged `cannot ingest the received files` during rebuilds that then finished. By reading, a stop pauses the rebuild, which deletes files whose ingestion is queued.

## Not run

- A backup under load while all 4,000 shards have rows, or under kills and pauses of the leader; a restore under faults; a prune.
- Heavy writes to a full chunk while it moves. The loaders aimed none at them, and the stops' history aimed 200 a second at all moving chunks.
- A rebalance to its end, drains of shards with rows, and a scrub that compares the replicas.
- RESP on machines that stall, a split, a fragmented map, a slow network, and a mix of versions.

## Second run, after the last fixes

**Question.** Do the later fixes hold with 400 servers, 4,000 shards and 250 moves under a leader fault every 3 s?
Does the fix of [arrivals-5](../bugs/arrivals-5.md) cause needless ownership checks, stalls or failed operations during failovers? With that of [rows-2](../bugs/rows-2.md), does `health` pass after a zone's return?

**Answer.** No check failed, and no shard began an ownership check. **The fix of rows-2 was not exercised:** `health` passed, but no replica was rebuilt, because the zone caught up from the logs.
The first run's rebuilds all came during its last reshard, which this one left out. This is **one run** of d0b5a97c7, made by a model on the same setup, in 16 minutes.

| Check or figure | 575ce79d | d0b5a97c7 |
|---|---|---|
| Histories that passed | All 31 | All 30 |
| Leader faults; crashes | 177; 0 | 129; 0 |
| Ownership checks | | 0 in 58,066 map versions. No node logged a warning. |
| Failed Java writes; the slowest | 0 of 24.6 million; 2.8 s | 0 of 16.5 million; 5.1 s, while the zone was down |
| Failed RESP operations at the power loss; otherwise | 3,014; 157 in 4.0 million writes | 3,622; 628 in 2.6 million |
| Stops, which all succeeded; of those, beside 200 moves or more | 434; 296 | 306; 207 |
| The slowest stop under step-downs / kills / pauses | 341 / 227 / 528 ms | 243 / 326 / 423 ms |
| Rebalance with stops: Java writes, p50 / p99 / max | 6.5 / 44 / 740 ms | 7.5 / 61 / 817 ms |
| Abort of a reshard | 127 ms | 112 ms |
| Reshards of 25% and 75%, which moved all 280 full chunks | 14 and 27 s | 19 and 27 s |
| Full backup under step-downs; its hold | 36 s; 438 ms, with rows on 1,000 shards | 34 s; 647 ms, with rows on all 4,000 |
| The zone's return, until `health` passed | 36 s | 25 s |
| Restore of three layers | 28 s; all 8,420,901 rows equal | 27 s; 6,684,481 of 7,194,438 rows compared, all equal |
| Time that other tenants took: of all servers; of the four worst machines while the zone was down | 2%; 10 to 22% | 4 to 5%; 35 to 52% |

**One of the 14 comparisons did not finish.** Four exceeded a timeout of 50 s, which was too short. Three of them passed when repeated, and the fourth exceeded 60 s. Its three exports had the source's row counts and sizes, but their digests were not compared.

**RESP failed more operations, and that was not traced.** On one loader, 222 errors said that the router had no proof of the connection, the error of [resp-at-full-size](../bugs/resp-at-full-size.md). The first run had none of those. The slowest RESP write took 10.6 s.
Stalled machines are the likely cause: one server, which lost 52% of its time, had a replica for 67 of the 200 slowest writes of the outage. One run cannot rule out the code. The proofs have changed once since the first run, in 4d1d7683e.

**Left out:** the check of the backups' cuts, `verify`, the further rebalance, and the last reshard with stops. The first phase of stops ran for 50 s instead of 60, and the full backup preceded the reshards.
