# The cutover of a large reshard, and its abort

## Problem

[At full size](../measurements/full-size-0.7.0.md) the commit of a 25% reshard blocked writes for 2,236 ms, against a target of 500. On a fragmented map of 12 overloaded servers the job slowed to 500 chunks a second, its commit stalled writes for 9 s, and its abort for 7 s.

The commit is atomic, so users wait from the first freeze to the last `ApplyCommit`: four commits in sequence, about 40 ms, and the leader's messages. 4,000 shards need at least 13,000 messages, which take about 200 ms at the 16 µs that a profile showed.

## Method

Both harnesses were throwaway code.

- **The model** is the simulator with 200 servers and 2,000 shards, syncs of 1 to 8 ms, and doubled message costs on the coordinators, so that it stands for 400 servers. Before the doubling a packet costs 80 µs, and each further message in it 16. A first reshard spreads 25% of the map over all shards, and the measured one takes it to a quarter of them. The figure is the time from the first freeze to the last commit that the leader sends. It has no slow servers, and applying costs nothing.
- **The dense cluster** has 6 servers and 3 coordinators on 8 cores, with a disk that others used. It has 1,000 shards, 450,000 chunks, 600,000 rows and 2,000 operations a second, half by RESP. A reshard takes 25% to 250 shards. After a rebalance that is 1,055 copies. After 60 further drains it is about 27,000, and that job is first aborted at 97%.
  Every read was checked, and on the fragmented map all rows were read at the end. None was wrong. The old build is da505b46 with the log line and the fix of the slot count; the new one also has the day's other changes.

## Where the time went

| Observation | Cause |
|---|---|
| In the model the last freeze left after 706 ms, and the commits took another 335. | The leader sent 32 lists a turn, and between the turns it read the reports that answered them. |
| A recipient sent one report for each `Prepare`. | Each report lists all its copies, so the leader's work was the square of their number. |
| The rate in chunks fell during the job. | The later copies had one chunk each. The limit is copies a second: each cost two lists and several reports, all of which name every copy of their shard. |
| With 4,000 shards, a fifth of a server's event loop went to copies that only waited. | Every tick of 20 ms visited all of them. |
| After an abort the store's writer took two thirds as much time as the event loop. | One seek for each deleted range, and up to two ranges for each copy. |
| One cutover built four times as many `Prepare`s as another, by its profile. | Requests timed out after 500 ms in the queue of the others, and were repeated. |

The guess that applying `CommitJob` is the main cost was wrong: with its replication it takes 20 to 40 ms for 1,055 copies, and 110 to 200 for 27,000.

## Changes, and what each gained

The model, with seed 1 and where there are two figures seed 2:

| Build | ms | With the leader killed after 200 ms |
|---|---|---|
| Old | 1,072; 1,071 | 1,072 |
| Urgent lists in turns of up to 30 ms | 539 | |
| And one report for each recipient (`cutover_group`) | 491; 472 | 676 |

The dense cluster with 27,000 copies. Each row adds to the one above, and is **one run** with a profiler attached, so differences below a factor of two may be noise.

| Build | Until the commit, s | Slowest write at the commit, s | At the abort, s |
|---|---|---|---|
| Old | 31 | 7.0 | 1.08 |
| Ticks skip idle copies | 31 | 4.3 | 0.98 |
| Merged deletions, long turns, one report | 38 | **8.4** | 0.76 |
| No timeout while the recipient's node works through its queue | 29 | 3.3 | 0.65 |
| A recipient's small copies scan together | 17 | 2.6 | 0.65 |

The burst of freezes alone made the overloaded servers worse, because it caused the timeouts. A compaction also fell into that run.

Alternating runs of the whole:

| Dense cluster | Old | New |
|---|---|---|
| 27,000 copies: until the commit, s | 33, 39, 35 | 22, 20, 22 |
| Slowest write at the commit, s | 5.9, 10.0, 7.5 | 3.7, 4.0, 3.6 |
| Failed RESP operations | 1,449; 4,346; 1,852 | 372; 583; 379 |
| From the abort's OK to the end of the last 250 ms with a write above 150 ms, s | 0.90, 1.32, 0.96 | 0.53, 0.65, 0.97 |
| 1,055 copies: slowest write at the commit, s | 2.2, 1.2, 2.0 | 1.4, 1.5, 1.5 |
| Failed RESP operations | 14, 0, 30 | 0, 0, 0 |

A commit of 1.8 million chunks on three servers, which had failed operations, now had none, and its slowest took 684 ms. That is one run, and earlier changes had already made the sums of chunk sizes cheap.

## Costs

- A stop that arrives while thousands of urgent lists are queued can wait 30 ms for one turn. Once it is under way, the turns are short again.
- `cutover_group` only delays a report, at most until the next periodic one, so the protocol's model is unchanged. It is sent from cluster version 9.
- A lost request of a frozen copy is repeated later if its node answers others slowly, after at most 4 s.
- A merged range of more than 128 rows joins the store's deleted ranges, where its parts would have been deleted by key.

`CutoverFanOutTest`, `CutoverTrafficTest`, `DeletionBatchTest` and `ScanOrderTest` keep the gains by count. No test counts the visits of a tick.

## What stands in the way

- **Dense servers miss the target.** With 27,000 copies each applies 27,000 lines of the commit on little more than a core, and the profile is flat: no function has a tenth of the event loop. At 400 servers each would apply 400.
- **The leader's messages** are most of the model's 480 ms, and real servers add their slowest sync to each of three steps. If `Prepare` carried the donor's receipt, the leader would not wait for 4,000 reports. That changes the protocol, and was not tried.
- **A cutover whose `Prepare`s need more than 5 s is still repeated for ever,** 15 s apart. The dense cluster needed 1.3 to 1.6 s, where the old build needed 2.0 to 4.9. The leader's part was 0.24 s, which extrapolates to 1.8 s for the 200,000 copies that a job may have. A longer limit would break the promise that no move stays frozen for 5 s.
- **The leader applies an abort or a commit in one turn,** of about 0.15 s for 27,000 copies. From about 60,000 that would exceed the failure timeout. The old build lost its term at the start and at the abort of such a job on 4,000 overloaded shards.
- About 3 s after an abort, when the stores begin to free its space, writes took up to 110 ms in both builds.
