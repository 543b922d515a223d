# Audit of assumptions and design

An independent reading of the code against what it relies on, then of six suspected faults, then of the design.

## Faults

| Finding | Fix | Test |
|---|---|---|
| A coordinator group that has lost committed entries (`recover --trust-disks` on an old disk, or old disks everywhere) was refused by the shards only while its term was below their fences. Any later election passed the fence with an outdated map, which could end the freeze of a committed move and reuse copy ids. | See [Rollback](#rollback). | `RollbackDetectorTest`, `ShardRulesTest` |
| `MULTI` refused its transaction only if more input had already arrived. RESP is a byte stream, so a client that sent one command per packet had writes applied that it reported as failed. | `MULTI` succeeds, the commands are refused, `EXEC` says `EXECABORT`. | `RespCommandsTest` |
| A write whose every connection was refused ended `UNKNOWN`. | The transport reports messages that never left. The client counts ambiguous attempts instead of keeping a flag, because a disconnect on another lane can come before that report. The fake network reports them too. | `ExactlyOnceTest`, `RefusalTest` |
| A client retried a frozen donor although the recipient was active. An earlier fix fetched the route, but under a global limit of 2 fetches a second that hints use up while chunks move. | A frozen chunk fetches under its page's own limit. | `RoutingTest` |
| Stall age was logged in increments of at most 1 s, each after the previous one had committed. With a commit latency of L > 1 s, the 5 s limit on a freeze took 5 L. | The wait for the log counts. Only a gap between two ticks is capped. | `CutoverTest` |
| A shard whose founder is lost stays forming, and that server cannot be removed. | No automatic fix: other founders, or skipping recovery because a possibly old topology says "forming", could elect a second leader. `status` names the shard, the server and the remedy, `recover --trust-disks`, which has no data to lose there. | `OperatorRecoveryTest` |
| A nearly full disk reached clients as "has a full queue". | The result carries the cause. | `ClientInputTest` |
| A shard leader with a stale topology reverted a replica change. | The simulator found it at the same time (seed 25370); membership entries carry their target's version. The coordinator needs none: it changes members only after applying an entry of its own term, so its topology is current. | `RegressionTest` |

### Writes that timed out on "chunk frozen"

One run without faults, at load average 319, had writes fail after 10 s with that reason. Its logs show one term and no abort of a
frozen move, and the run was not reproduced, so the cause is not established. By reasoning, three things fit: the stretched stall age,
the frozen donor of a committed move, and a shard leader that is still applying its backlog, which gives the same result code. The
first two are fixed, and the message now names the third. A freeze lasts several commits in three logs, so no bound on it holds on
disks that take seconds to sync.

### Rollback

| Option (compared by reasoning) | Why not |
|---|---|
| Raise the term above the fences | It removes the only protection. |
| Rebuild the map from the shards | Holds, jobs and outcomes are lost too, and a half-applied commit has two owners. |
| Compare map versions or move ids | A lost abort changes neither, and both catch up through other shards. |
| Compare the count of applied actions at the start of the term with the count in the shard's fence | Chosen. It cannot catch up within a term, and the first report makes the finding permanent in the log. |

In a correct history the rule never refuses anything, so the model is unchanged. A deposed leader also sees higher fences, but its
`MarkRollback` cannot commit. It must not list state that it applied in a later term, so it stops building lists when its term ends.

The first version failed its own test when the lost term was repeated: the fence looked like the new leader's own, and 100 elections
later the count had caught up. A term is now identified by its number and its inherited count.

## Assumptions that held

| Relied on | Checked against |
|---|---|
| The state store flushes only at checkpoints | RocksDB's source (11.9): `ShouldFlushNow` has a size trigger, here at its 64 GiB maximum, and range-deletion and scan triggers that are off by default, as are the WAL and shared-buffer limits. `FlushMemTable` switches the memtable before it returns, also without waiting. |
| A checkpoint is complete when `num-immutable-mem-table` is 0 | That property's documentation. |
| The segmented log survives torn writes and recycled files | Reading only: the salt invalidates old records, a segment is synced before the next exists, each rename is followed by a directory sync, and a failed sync is never retried. It assumes that a torn write damages no byte outside itself. |
| A client certificate cannot act as a node | Reading, and `RefusalTest`: the subject is checked for a claimed node id, and the certificate is not valid for servers. It does allow operator commands, as documented. |
| Netty's buffers are released and its queues bounded | Reading only: each path of `Link`, `Connection` and `RespConnection`. |
| Backup files are durable and complete; Spin's truncated searches are not passes | Reading only. |
| No client request stops a node | 30,000 seeded requests with extreme fields, in `ClientInputTest`. |

Universal compaction starts only at 10 sorted runs, so deleted and moved rows keep their disk space until later writes trigger it. A node
that refuses writes for lack of space therefore frees none by itself. This is unchanged.

## Design

- Written once now: rotation over replicas or coordinators (three copies), the coordinator list (four), `NodeInfo` conversion (three),
  durable directories (two) and the tests' tool lookup (two). Three unused methods are deleted.
- `coordinator` and `server` had cycles between their root and inner packages. The shared types moved to `coordinator.state` and
  `server.node`. The modules' dependencies already pointed one way.
- Vague verbs on the path of a stop got a noun (`dispatchCall`, `acknowledgeDrain`, `sendChangedLists`).
- Left: the same kind of cycle in `shard`, `storage` and `simulator`, and one-word names in the Raft turn and the copy stream. The
  recorders of `bench` and `simulator` share a few lines, because `checker` must not depend on the protocol. The test clusters of
  `raft`, `coordinator` and `cli` share little but their name. Two sets of test command builders and the JSON output of `model` and
  `simulate` still overlap.
