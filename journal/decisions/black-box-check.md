# Black-box check

**Problem.** The other checkers were written with knowledge of the implementation, so they can share its mistakes.
`blackbox/` was written from the manual and `--help` alone. The pipeline, stream and bulk workloads were added after the speed
work, and were aimed with knowledge of its code; their checks still use only documented promises.

## Decisions

- **A general linearizability search, on bounded keys.** Unique values alone cannot judge `NX`, `XX` and `DEL`. The search is
  exponential in a key's pending operations, so the workload replaces a key at 4 concurrent operations or 2 unknown writes. Replaced
  keys are still read at the end. The search agrees with an exhaustive one on 500 random histories.
- **A backup is a read of every key.** That checks snapshots with no further logic. A shard's reads begin no earlier than the
  newest write in its snapshot, which checks that the snapshot is one instant.
- **A second search for deep pipelines.** The general one cannot take 1,000 pending operations, and ignores a connection's order.
  `order` merges the clients' sequences instead. It is compared with an exhaustive search on 1,000 random histories, and is lenient in
  one case: several `DEL`s may be explained by the same `SET` of unknown outcome.
- **Bulk writes have their own scenario.** The others write a few MiB, which hardly fills a log segment. `short` took 56 s before the
  new workloads and 59 s with them (one run each, side by side).
- **Stops are checked twice:** in cluster time against the history, and in the recorder's time against `status` and the shards' claims.
  The first alone would trust the product's own timestamps.
- **The local cluster comes from `init`,** not `local up`, so that every run uses TLS and can see exit codes.
- **An old disk needs a lagging peer.** With two current peers any Raft survives it (reasoning). The scenario leaves only one current
  replica and pauses it.

## Findings

| Seen | Result |
|---|---|
| Without a quorum, `shardfence stop` answered after 32.4 s; HTTP took 29.8 s | Broke the 30 s promise. The CLI's timeout now includes its own start. |
| That reply said that no coordinator was reachable, while one was running | A misleading reason. |
| All 8 writes to chunks that stayed frozen ended `UNKNOWN`; the manual said `UNAVAILABLE` | Safe. The manual was corrected. |
| A server with a full disk refused writes to the shards that it led for 7 s, although two replicas had space | It now hands its shards over, and `full-disk` checks that. |
| At twice the sustainable rate, acknowledged writes fell from 40,000 to 27,000/s and from 49,000 to 24,000/s | See [load shedding](load-shedding.md). |
| At 170b0a7 a coordinator with a full disk logged `stops:`, and had not exited 3 minutes later | `Runtime.halt` stops the JVM and then joins RocksDB's threads. A flush that fails in between blocks in `AttachCurrentThread`, on its way to a Java listener. Nodes now end that work first (`BackgroundWork`). |
| Data directories of ebdf874, killed under bulk writes and moves, and its backups, opened by the new version | Every check held, in three runs, the last at 143f86e. The script is not kept, because it needs two builds. |

Sixty plain full-disk exits did not reproduce the hang, and the original process left no stack. A halt directly after the start of a
failing flush hung in 5 of 5 runs, with the stack above. That is now `BackgroundWorkTest`.

## Runs after the speed work

| Commit | Seed | Result |
|---|---|---|
| ccd6b4f | 253951609 | Every scenario but `no-quorum` ran and passed, still without the paced streams. `overload` acknowledged 22,000 writes/s of a sustainable 25,000. |
| 170b0a7 | 771203 | `full-disk` failed with the hang. The other seven passed. |
| 155fd89 | 918447 | All eight passed. [Faults](../../journal/measurements/faults.md) has the figures. |
| 143f86e | 308514715 | Only `short` ran, and passed. |

With four scenarios on 8 cores the answers were right too, but a recovery took up to 28 s.

## Mistakes in the check

- The first `crashes` run had no stop at all during its 8 single-coordinator faults, because operators paused in proportion to the
  time that they had waited. They now pause in proportion to the time that they held, and each kill and pause is followed by a stop.
- `membership` failed once in the harness, after `node remove` began to leave the node in the cluster file.
- Deep pipelines alone missed a planted bug, a shard that applies a superseded `SET`: commands that are sent together are probably
  retried in order too. With paced streams on short-lived keys, `short` reported 63 and 65 wrong keys in two runs.
- The first interrupted restore had already loaded every row, because the probe looked only at the first page of a `SCAN`. It now
  polls 100 random keys, and 7 to 20% of the rows were loaded at the kill.

## Dense data

**Problem.** Copies and snapshots now travel as table files, but every scenario except `bulk` had a few MiB of rows, and all values
compressed well. Reads also reach only leaders, so a follower with wrong rows could go unnoticed.

| Decision | Reason |
|---|---|
| Faults wait for the metric `table_fetches` or for received bytes | A fault at a random time mostly meets an idle link. |
| Most rows are cold | An overwrite would repair a row that a transfer had lost. |
| Each server is made to lead every shard by killing its peers in turn | The first form paused them in turn, so that one would lag. It needed 38 rounds for 11 reads, and once never got two shards to lead. A paused process probably catches up from its socket buffers. Kills needed 21 rounds for 6 reads, but took 28 s at most instead of 42 s, and covered every shard. |
| `dense-short` is not in `scripts/test` | It took 72 and 120 s. |

A planted bug that deleted one shard's rows on a rebuilt replica gave 368 violations of `linearizability`. An earlier one, which skipped a fifth of
a snapshot's later tables, passed `dense-short`: there 8 of 9 tables are the first of their shard, so it probably never ran.

| Seen | Result |
|---|---|
| In `dense-membership`, every backup exited 75 on a healthy cluster | Once all first servers of a shard were replaced, the cluster file listed no replica of it, and a new client never fetched the topology. Release 0.2.0 has the same code. `membership` replaces too few servers to reach it. Fixed, with a test in `RoutingTest`. |
| A rebuild of 64 MiB took 50 s, and a follower was unusable for 47 s after a short pause | On a busy machine the pacer fell to 1.4 MiB/s, also for work that restores a spare replica. That work now has a higher minimum rate. |
| During an unfinished restore, `status` said "5 of 5 shards serving" | It now says 0. |
| `full-disk` timed out waiting for a node to exit | A node now survives a full disk. The scenario requires that it stays up, fails `health`, and recovers without a restart. Its first form waited for the log itself to be blocked. That took 44 s on a coordinator, and timed out once a follower without space got no more entries. Waiting for any failed write instead was weaker. It now fills the disk while the node is paused and entries queue up, takes the log's preallocated blocks, and again requires a blocked log. |

| Commit | Seeds | Result |
|---|---|---|
| 0aa983b | 4101, 1 | `short`, `bulk`, `disks`, `shard-quorum`, `membership` and `crashes` passed. `dense` had no wrong answer, but its first form never read two replicas. |
| 28f1e28 | 4102, 2 to 5 | `dense`, `dense-short` twice, `bulk`, `overload` and the rewritten `full-disk` passed. `dense-membership` found the failing backups. |
| 0516ff8 | 4, 6, 7 | `dense-membership` twice and `dense` passed. |
| 9eb76cb | 4103, 4104 | Everything but `short`, `dense`, `dense-membership` and `no-quorum` ran and passed, `full-disk` in its second form. |
| cd96b18 | 11, 12 | `dense`, `dense-membership`, `short`, `bulk` and `disks` passed. |
| c9705ff | 13, 14 | `dense`, `dense-membership` and `short` passed. |

`no-quorum` was not run.
