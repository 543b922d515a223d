# Check of commit witnesses and topology deltas

A model that wrote neither part read the code, ran procedures with one thing going wrong, and reviewed the changed tests. It found no lost write, and two ways to stop a shard that three plain replicas would have kept serving.

## What can stop a shard

| Question | Answer |
|---|---|
| The loss of one zone or host | It could, during a replica move: [fixed](../bugs/witnesses-in-one-zone.md). Otherwise no two candidates share a domain that has one replica. |
| `node remove` | It could, beside a dead replica: [fixed](../bugs/removed-witnesses.md). |
| `node can-restart` | No way found, by reading. It probes the leader's present witnesses, also for `--zone` and `--host`. |
| A replica and both witnesses | Yes, as designed. The manual said "within 3 s". The replica may have been dead for any time, and the first witness is replaced after 3 to 5 s, because silence is measured from one audit to another. The manual now says so. |
| A partition between two replicas and the other three servers | Yes, by reading, and by the same rule. The manual now says so. |
| A restart just after the witnesses have changed | By reading: the commit index is saved about a second later. Until then a restarted replica beside a dead one still needs an old witness. Not run, and not changed. |

## Real processes

Each ran once, on the build before the two fixes.

| Procedure | Result |
|---|---|
| 0.6.2 with 5 servers and 10 shards; 500 rows; clean stop; start with 0.7.0; kill all nodes under load; start all but one server | Every shard had witnesses when the cluster was healthy. All 1,205 rows were right after 14,730 acknowledged writes, and all shards took writes, without a command. |
| 5 servers; kill a replica and both witnesses under load | `status` named the three servers and the remedy. After `recover --trust-disks` all 300 rows were right, and a write succeeded. |
| 6 servers; kill a replica; remove both witnesses, and leave them running | The shard served on, without witnesses. The simulator showed the fault, with an immediate shutdown. |

A first run of the upgrade timed out before the upgrade, because its load used `SET ... GET`, which 0.6.2 lacks.

An upgraded shard has witnesses only from its first leader on. If a machine does not return from the upgrade's own stop, the rules without witnesses apply.

## Simulator

`CommitWitnessFaultTest` is new. Besides the removal, it fails a replica and then one witness every 5 s until only two replicas run, among 5 and 7 servers. With both fixes, 218 cases of 13 classes passed:
it, `VolumeRestoreTest` (30 seeds of each procedure), and every class that removes a node.

## Topology deltas and batched reports

Only read, and used by the runs above. No fault was found. A delta is sent only if applying it reproduces the topology exactly, and its base is a version with a leadership id, so a rolled-back coordinator's delta fits no other topology.
A report with copies is never batched, so the tests that gate a move on its reports still see them.

## Changed tests

| File | Verdict |
|---|---|
| `VolumeRestoreRun` | **Was weaker; tightened.** The operator's command followed any report of lost entries, so a false report would have passed. It now follows only a report that the order of the snapshots explains: a server without a replica was copied after two replicas. A stop's reply was also ignored if a shard waited; every reply must be `ok` again. The row checks were unchanged. What remains is the design's: a restore without markers may need a command, and `trustDisks` acts on all waiting groups of that node. |
| `StagedCopyTest` | Stricter. An expected failure became the report, and then all rows. |
| `cases/stalls_7.py`, now `guarantees/stalls_7.py` | Stricter for seven servers: load, every row, writes. The wait among three servers is unchanged and is now a stated limit, with no test on real processes. |
| `GroupConditionTest`, `RandomFaultTest`, `TestCluster`, `TestNode` | Only additions and a constructor argument. |
| `recovery.pml` | Without `WITNESSES` the new macros reduce to the old conditions. |
| `FallbackBoundsTest` | As strict or stricter. The renamed case still requires no topology for a current client, and the whole one for another leadership id. The byte limit of a turn hardly binds for deltas, but a limit of 32 messages was added. |
| `RecoveryScript`, `CoordinatorLossRun`, `InheritedReceiptTest` | As strict. A batch is split, and only the reports of the heard shards arrive. |
| `LostTopologyTest`, `CounterexampleReplay`, `CoordinatorRecoveryTest`, `FirstStartTest` | As strict. Their filters also drop batches or deltas. A search found no filter that misses them. |
| `NetworkFaults` | As strict for topologies. A fault that drops one message type now drops single reports or batches, never both, so a total loss of reports is left to the scripted tests and the link faults. |
| `FakeShards`, `ScriptedServer` | Fixtures; no assertion changed. |
| `ParallelSnapshotsTest` | New in this release. Its keys changed after a failure, because one page alone exceeded the timeout on its links. Links and timeout are unchanged. Accepted on the author's trace, which was not repeated. |

## Random seeds

The 46th new seed from 9300000 failed for a reason that involves neither part: [a hold kept a shard forming](../bugs/paused-forming-shard.md).
With that fix, the 120 seeds from 9300000 passed.
