# Design review

A second independent reading, after [the audit](audit.md): of the model against the code, of what the simulator cannot reach, and
of the design. Each refactoring left the trace hash of simulator seeds 1 to 200 unchanged.

## Three rules that the model lacked

| Rule | Does safety depend on it? | Model | Races |
|---|---|---|---|
| Versioned membership targets | Yes. Without it a server deletes a voter's replica. | `membership.pml` | 3 |
| Committed positions in recovery answers | Yes, if a removed voter has an old disk. | `recovery.pml`, search `removed-voter` | 1 |
| Rollback guard | Only after lost entries, but a false finding would halt a healthy cluster permanently. | `rollback.pml` | 4 |

The first and third are models of their own. Adding them to the existing ones was rejected by reasoning: it multiplies searches
that already have up to a million states, and a lost log would falsify every property of the protocol model. The whole check takes
49 s on 2 cores of a busy machine.

- `removed-voter` found nothing in 13 million states when the replacement was searched too, with the rule absent and an 8 GB limit.
  From a scripted replacement, the race fails in 18 steps and the rule holds in 5.4 million states (76 s). The default search
  also scripts the first restart and answer, and lets two nodes campaign: 0.55 million.
- Replica changes hold with 5 servers in 3.4 million states, which is now a deep search, and with 4 in 0.14 million.
- The guard has a gap that the manual did not name: a term with the same number and inherited count as a lost one. It needs a shard
  that stays unreachable until the new leader has caught up. A random term id would close it, but not the known gap of a second
  election, so both are documented and shown by goals instead.

Five of the new races were then planted in the Java code. Three passed the tests that were run (the owning module's, and for the
first and third also the simulator's regression scripts and 60 seeds), so each has a test now, which fails with the bug.

| Planted bug | Caught by |
|---|---|
| Convergence ignores the entry's version | New: `MembershipTest.cancelledChangeEndsOnlyWhenAnEntryOfItsVersionCommits` |
| Any convergence report ends a replica change | New: `TopologyDriverTest.convergenceToEarlierTargetsReleasesNoReplica` |
| A deposed leader goes on building lists | New: `DirectiveSenderTest` |
| A restart forgets the rollback | `RollbackDetectorTest` |
| Reported commits are ignored | `RecoveryTest` |

## The model after the speed work

| Change | Effect on the model |
|---|---|
| At most 32 lists a turn, commits first | None: it allows any delay and order of directives. |
| Queued store writes and cached row digests | None: a checksum waits for the pending changes of its chunks, so `Write` is still atomic. |
| A `SET` that its session has superseded changes nothing | It is deduplication, which the model leaves to the simulator. |
| A restore's batch of rows | Several `Write`s in one entry, under a stricter guard. |
| Copy window, garbage collection, handover from a full disk | None: they only choose when an allowed step happens. |

With these changes the model accepted the traces of 600 seeds (1.2 million events), and 5,000 seeds hit all 120 probes without a violation.

## Time limits in the simulator

Logic took no simulated time, so no seed reached the limits that spread a checkpoint, or the applying of entries, over turns.

| Option | Verdict |
|---|---|
| A limit on groups a turn in `RaftLimits` | Not built: it tests a branch that production never takes. |
| Advance the clock at each reading | Not built: it changes every seed, and time would depend on logging. |
| Charge each state-store write 20 to 1,000 µs, in every fifth seed | Chosen. The other seeds draw and run as before. |

Of seeds 1 to 2,000, 380 hit `CHECKPOINT_SPANS_TURNS` and 359 `APPLY_TIME_LIMIT_REACHED`, without a violation. With the checkpoint's
second save removed, 3 of 600 seeds fail, all of them slow ones. `RandomFaultTest` keeps its runs and repeats a tenth with slow writes.

## Design

| Finding | Fix |
|---|---|
| Package cycles in `shard`, `storage` and `simulator` | Four classes moved. `PackageDependenciesTest` checks all modules. |
| `cli.hold` depended on `cli.backup` | `OwnHold` and `SignalGuard` moved. |
| Three builders of outcomes, and five inline ones | `protocol.Outcomes` |
| The default hold (3 copies), move count (3) and coordinator limit (3) | `Defaults`, `Limits` |
| "Is changing replicas" (4 copies) and a forming shard (4) | `Topologies` |
| `bench` and `simulator` each converted messages into a history | Module `recording`, so `checker` stays independent |
| `model` and `simulate` repeated options and output; so did `init` and `local up` | `RaceCommand`, `LayoutOptions` |
| Two sets of test command builders | `fakes.Commands` |
| Second jobs in `RaftGroup`, `Membership` and `ClusterProcesses` | `MembershipTarget`, `NodeChanges`, `ProcessMemory` |
| Two hand-written recursive deletions, and one `rm -rf` | Commons IO |
| Vague one-word methods, and metaphors (aim, moment, obstacle, residue, victim, veto) | Renamed. A verb stays alone where its receiver is the noun (`log.append`), or it is a model action or public API. |
| Three unused methods, and four unused declarations in `CoordinatorView` | Deleted |

A search for runs of six lines found 280 pairs. All but 8 were alike only in shape: constructors, constants, options and protobuf
fields. Six of those 8 are removed; the others are a constructor and a delegating snapshot. With the code
added since, it finds those 2 and 303 alike in shape.

### Left

- The test clusters of `raft`, `coordinator`, `client` and `cli` run different things. They share three lines that open fake stores.
- The snapshot sinks of `bench` and `simulator` have the same outline, but different clocks, codecs and failure handling.
- `server` depends on `fakes`, because a coordinator warms up on a simulated cluster. That also mutes the warm-up's log by
  replacing `System.err`, which relies on how the logger prints.
- No simulator workload sends a restore's batches.
- `api` and `client` each hedge operator requests, one over blocking HTTP and one in deterministic logic.
