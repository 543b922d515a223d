# The independent check of version 0.5.0

## Problem

In [the last check](independent-check-0.4.md), flipped bits ended servers eleven times, one server needed an empty disk from the operator, and the comparison of restored rows
failed by an error of the checker. Version 0.5.0 promises that damage needs no operator, and adds splits, exports by followers and rebuilds that resume.
A model that wrote none of the product listed the promises from the manual, recorded clients under faults, and checked the record. It read product code only to explain a status text and to aim the flips.

## Promises

[The checker's README](../../verification/blackbox/README.md#promises) has the whole list. These were checked on separate machines:

| Promise | Check |
|---|---|
| 1. No commit between a stop's OK and its start | `stop`, `hold` |
| 2. An acknowledged abort ends aborted | `abort` |
| 3. An answer within 30 s, and no false OK | `answer` |
| 4. One owner for each chunk, and no lost write | `ownership`, `history`, `reshard`, the final read of every key, `scrub` |
| 5. A retry gets the original outcome | `retry` |
| 6. The snapshots of one stop cover every chunk once | `snapshots` |
| 7. Each key is linearizable; abandoned writes; scans | `linearizability`, `order`, `pipeline`, `resend`, `scan`, `errors` |
| 8. Progress with a leader change every 3 s | `liveness`, `coverage` |
| 9. Faults cost time, never a right answer | All |
| 10. A backup is one instant, and restores to the same rows | `linearizability`, `order`, `backup`, `verify`, `restore` |
| A split changes no owner and no row | All, across splits |
| A flipped bit ends no process and needs no operator | A supervisor logged every exit. |
| Only damaged stores are replaced | Every node's log was searched for `StoreReplacement`. |
| A rebuild resumes after a restart | The receivers' logs |

## Method

Twelve virtual machines of 4 cores ran twelve servers and five coordinators, with the shards and chunks of `dense`. A thirteenth ran SeaweedFS as the repository, and two loads:

- `bench --workload dense`, with one phase of 6,000 writes/s. The project's own checker judged its history.
- The black-box recorder, with its own rows, stops, reshards, aborts, backups, scrubs and a step-down every 3 s. Its record is the independent one.

**The rows were fewer than the 8 GiB of `dense`**, because the driver's disk also held every backup. The driver lowered the split size twice, and began no new reshard once a split had waited for 20 s.
The last repository backup was restored into a second cluster on the twelve machines, with 16 shards and 333 chunks, and all its rows were compared by count and digest.
The last snapshot files were restored into one server. In both, the recorder's rows were compared one by one through RESP.

Throughout the faults, one bit flipped in a tenth of all exports, and in 15% of the files that arrived at servers 2 and 8. Bits also flipped in 6% and then half of the stored files of server 2,
in a fifth of those of server 8, and in each log segment of server 11 and coordinator 3, which were then killed. One machine, with a server and a coordinator, lost power and never returned.
Power cuts of all machines, which drop unsynced writes, followed once its peers had had time to revoke it.

## Results

**Every check held in all three runs.** No process exited by itself, no operator repaired anything, and only damaged stores were replaced. Commits after f197680d were not checked; 271ee495 changes how a rebuild chooses its source.

| | e9b1f10a | 5c395862 | f197680d |
|---|---|---|---|
| Rows loaded by `bench` and by the recorder, GiB | 3, 1 | 2, 1 | 0.5, 0.5 |
| Flips in exports, arriving files, stored files and logs, at least | 806, 218, 147, 4 | 626, 80, 137, 4 | 288, 90, 99, 2 |
| Dead machines; power cuts of all | 1; 2 | 1; 2 | 1; 2 |
| Other faults | Server 11 lost power in its rebuild, and its log was damaged twice | Server 11 lost power after replacing its stores; four receivers were killed in rebuilds | |
| Splits, from 240 to 960 chunks | 2 | 2 | 2 |
| Nodes' replacements of their own stores | 5 | 4 | 2 |
| Recorded operations: successful, unknown, refused | 1,917,233; 3,915; 891 | 1,112,003; 6,125; 1,088 | 601,778; 5,462; 141 |
| Stops, aborts, committed reshards | 367, 28, 22 | 199, 45, 23 | 93, 44, 29 |
| Ownership changes; terms | 1,561; 236 | 1,519; 130 | 1,374; 60 |
| Slowest stop | 10.8 s | 6.7 s | 6.1 s |
| Keys read back, which is all | 206,379 | 153,614 | 83,572 |
| Sets of snapshot files; repository backups | 2; 4 | 2; 4 | 2; 4 |
| Rows restored from the repository, all equal | 3,686,032 | 2,545,392 | 757,697 |
| `bench`: acknowledged writes; preloaded rows verified | 3,103,880; 3,145,728 | 2,574,497; 2,097,152 | 1,368,239; 524,288 |
| Verdict of the recorder and of `bench` | Passed | Passed | Passed |

In the first run most stored and log flips fell before the recorder's operators began, and the dead server and the power cuts of all fell after `bench` had ended. In the second, all fell within both loads, except the kills of receivers. In the third, the log flips and the first stored flips fell before the operators began.
Rebuilds ended without a second start after a power cut of all in the first run, and after a kill of the receiver in the second.

On one busy machine, with seed 1, `dense-damage` passed on 8f920350 and 5c395862; it had failed in every run of the last check. `dense-split` and `dense-dead-server` passed on 5c395862.

## Findings

1. **Optional replica moves are cancelled and begin again. This is open.** On 5c395862, 46 of 63 learners were removed without promotion, 45 of them within 3 s. On e9b1f10a it was 2 of 28. The short third run had none of 9, but no commit was meant to fix it.
   The manual says that a hold pauses such a move, and keeps what it has received. The cause was not isolated: holds, reshards and leader changes were all frequent. The dead server's repair ended.
2. On e9b1f10a, `status` called a shard unavailable while two of its replicas were rebuilt, although `bench` got no error meanwhile. Commit 30c4b793 counts those replicas.
3. On e9b1f10a, a node with a damaged log told the operator to move its directory aside, and then that no operator was needed. The first message was gone on 5c395862.
4. Server 6, whose files were not damaged, once logged `cannot ingest` with `NoSuchFileException`, during a rebuild that was cancelled a second later. It went on. The cause is unknown.
5. `dense-damage` hits few exports: once it needed over two minutes for one flip. The untested guess is that its flipping threads wait for the GIL. Separate processes hit hundreds.

## What this does not show

- **The first two runs passed on code that could give a wrong answer.** A read in flight across a split could report a moved row as absent. The simulator found that, and b2ba38e1 fixes it. Two splits a run are a weak test of such races.
- A restore sends rows through the shards' logs. A restore by table files does not exist, and no fault struck a restore.
- Followers export by default, and bits flipped in the exports of every server. The record does not say which replica exported which file.
- There were no partitions, pauses, clock steps, old disks or full disks on separate machines.

## Wrong guesses

- The recorder's first `SCAN` and load took over six minutes beside three million rows, which put the first run's loads out of step. Later runs began the recorder during the preload.
- A test by process id took a server for alive just after its power cut, so it stayed down for 45 s. Later runs used a lock file.
