# Check of router threads, read permits and the packets of a write

A model that had not written [this code](router-threads.md) read and tested it. It found no wrong answer. The machine was overloaded, so nothing here is a measurement of speed.

## Promises

| Promise | How it was checked | Result |
|---|---|---|
| A read of one key is linearizable, also from the cache on a router thread | The run with hot keys, the black-box scenario `short`, the model and the simulator | Held |
| A connection's commands on one key take effect in order, and replies come in order | In that run, `GET`, `MSET`, `GET` in one pipeline, and pipelines of up to 40 reads with repeated keys | Held |
| An `MGET` within a tag is one instant | 466,651 of them beside `MSET`s of the same pairs | Held |
| An abandoned write does not undo a later one | The writers gave up after 0.3 to 2.3 s and went on through any router; the check `resend` | Held |
| No cached row outlives an import | Three import jobs, each after 600 keys had been read three times on every router | All 10,800 later reads had the new value |

**The run with hot keys** had three servers with four visible cores each, and so up to three router threads. Each of 48 tags had one writer, whose values counted up.
A read had to return at least the highest value that was acknowledged or read before it was sent. 14.2 million reads and 96,905 writes passed, through 44 reshards of the whole map.
Beside each was a `SIGSTOP` (22), a partition of one server from its peers (15) or `kill -9` (7). There were also a split, and three rebuilds after an empty disk. No counter showed which share of the reads a permit answered.

## The model and the simulator

`permits.pml` makes each memory access of a router thread a step. Its 41,891 states hold `CachedReadIsLinearizable`, and each of its six races breaks that.

The simulator did run permits, and caught both planted bugs, but rarely: a simulated thread uses its permit within 40 ms, and a move with its cleanup mostly takes longer.
`PermitReader` now asks every server that takes itself for a leader, and holds each permit for up to 5 s. Both bugs are races of the simulator, so `SeedsTest` fails if it stops catching them.

| Failed seeds among those with router threads | Before | With `PermitReader` |
|---|---|---|
| `permit-outlives-move` | 1 of 54 | 48 of 50 |
| `unconfirmed-permit` | 2 of 54 | 14 of 125 |
| No race | Not run | 0 of 125 |

Random pauses of the router threads also caught the first race, in the one seed that was run. They were not kept, because they do not help with the second.

## Suspicions that reading refuted

| Suspicion | Why it is safe |
|---|---|
| Of two pipelined `GET`s of a key, the first misses and is resent, and so returns the newer value | `KeyQueues` runs them one at a time, and a `GET` after its `WATCH` too. |
| A router thread sees half of a transaction | A write only invalidates. New values enter the cache through the logic thread, after the whole entry. |
| A record is overwritten or invalidated while it is copied | The reader checks the checksum, the changed ranges and `minValidPosition` after an acquire fence, and the writer publishes them first. |
| Freed off-heap memory | The cache's pages are never freed explicitly, and the frames that replies alias are heap arrays. |
| Every thread gets every reply, and takes another's for its own | Sessions and request ids start at random 64-bit values in each client. |
| A commit index on the control lane is overtaken by later entries | An empty append truncates nothing, the follower commits at most what it has received, and it carries no retention. |
| The longer hedge delay of witnesses | It changes only when they are asked: after at most 20 ms instead of 2. |

## Changed tests

| File | Verdict |
|---|---|
| `CommitWitnessTest`, `ReplicationTest`, `SnapshotTest`, `MemoryBudgetTest` | Stricter: only new cases. |
| `RetentionTest`, `TestPeer`, `TestConnection`, `HttpInputTest`, `RequestGuardTest` | As strict: new signatures, the same assertions. |
| The other changed tests of `core/raft` and `common/transport`, `WarmUpClusterTest`, `test_diverged_logs.py`, `snapshot_file.py` | As strict: imports and paths. `core/routing` has no changed test. |
| `overload.py` | Stricter: it now also requires that the load was an overload. One blocked send satisfies that, so it is a weak proof. |
| `BackupOperationLogTest` | As strict: the wait for orphans went with the child process. |
| `BackupLeaseTest` | It covers the new lease, which is weaker. A thread is only interrupted, and nothing enforces `EXIT_TIMEOUT`, on which `REMOVAL_DELAY` relies. |

## Left out

- A restore fence, a disputed range and a damaged row beside cached reads were only read, apart from what the seeds happen to draw.
- The handover of connections, the shared memory budget and the divided admission limit were only read. The handover has no model.
- This check missed a fault of the handover: under load, `RespHalfCloseTest` saw writes of half-closed scripts refused although nothing had overtaken them.
- The overload scenarios did not run, and nothing ran on a processor with a weaker memory order than x86.
