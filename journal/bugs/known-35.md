# known-35: a power cut just after a restore of volumes

Fixed. It caused an outage until the operator repeated `restore --volumes`, and gave no wrong answer.

**Found by** a model that looked for the cause of a [failed test](known-58.md), in the simulator. One node is down during `restore --volumes`. All others lose power after the command's reply, and then all nodes start.

| The node that missed the restore | The cluster waited after a power cut at, tried from 0 to 3,000 ms |
|---|---|
| A coordinator | 60 to 1,500 ms |
| A server | 300 to 2,000 ms |

The simulator's late node refuses connections, and is revoked after 1 s. A machine that is off is revoked only after 2 minutes. With a paused late node and a `kill -9` after 3 s, the processes of 0.7.0 served none of 200 rows.

**Two causes.** A parked node followed only a verified coordinator into the new history.

1. After a cold start, the late node's peers need its answer to recover, and the coordinators need those peers to be verified.
2. The coordinators deleted their markers, which verify them, before any server had followed. That was found only after the first was fixed, and needs no late node.

**Fix.**

1. A parked node also follows a history of its own window that majorities of the coordinators and of one witness shard announce. Another restore of the same snapshots would need both majorities in the parent history, so this spoils none.
   The node still asks for its verdict, so a volume that has come back a second time is still found to be outdated.
2. A coordinator keeps the marker of a marked restore until most witness shards have accepted the leader.

Neither needs a cluster version. The first is a decision of the parked node. The second is a field of the notice, and a node of 0.7.0 that ignores it acts as before.

| Option | Result |
|---|---|
| A restored node keeps its marker until its groups have revoked the late node | The first proposal. **It loses writes** in the model (`marker-awaits-late-node`): if that node's volume comes back again, nothing shows that it is old, and it forms a majority with the late node. That would be possible for up to 2 minutes, or for as long as a group of five has a late node. It was not built. |
| The first fix alone | Built. 19 of 270 power cuts still waited: 3, 4 and 6 servers, three sets of late nodes, and every 50 ms up to 1,450. |
| Follow a majority of the coordinators alone | By reading, it needs no second fix. But coordinators that were left out of a second restore would spoil every server's volume. |
| **Both fixes** | None of those 270 waited. Nor did 240 power cuts at the instant at which a coordinator deletes its marker. The real processes served all rows, with a late server, a late coordinator, or both. |

**Cost.** The coordinators keep their markers until the servers have joined, usually less than a second longer. No stop is acknowledged in that time.

**Limits, by reading.** The model left out the moment between a restored replica's recovery and the logged deletion of its marker. A volume that was put back again after a crash in that moment still counted as restored, which lost writes on real processes. The fix of [resume-1](resume-1.md) closed that, and replaced the race `marker-awaits-late-node`.
A late coordinator gets no verdict from peers that have not saved the commit of the restore. No run has shown that since the second fix, because later entries save it.

**Tests.** `MissedVolumeRestoreTest`, `VolumeMarkerTest.powerCutBeforeTheLateNodeIsRevokedNeedsNoCommand`, and the model's `faults-after-restore`, whose goal is unreachable without the first fix.
