# What the leader remembers of moves and placement

**Problem.** The leader may change every 3 s. [kernel-5](../bugs/kernel-5.md) and the leads of two models that read the code showed timers and debts that each change reset.
So every field of the packages `move`, `job`, `balance`, `placement` and `space` that holds a time, a backoff or a partial result was decided.

**Options.** A decision, such as a backoff, goes into a record of `LeaderContext.timers` ([job-progress.md](job-progress.md)), which needs cluster version 9. A measurement is repeated on every coordinator. The rest stays in memory.
A record exists only while its condition does, so the takeover of a healthy cluster does no new work.

## Logged

| Field | With a new leader every 3 s, before | Test |
|---|---|---|
| `JobThrottle.excessBytes` | 5 times the rate | `JobTimersTest` |
| New: a reshard's backoff of 15 s after its second timed-out cutover | With a recipient that never prepares, the range was frozen in all samples of 120 s. Now it is in under 40%. | `JobTimersTest` |
| New: for 15 s after a stall while no slot was free, a job gets only the slots that others leave | An older job took its slot back at once, and a newer one never ended. | `JobTimersTest` |
| `ChunkRepair`: a server's remaining excess, and 10 s for its store to free the space | The next leader measured the same garbage, and shed again: 11 chunks instead of 6. | `PlacementTimersTest` |
| `ReplicaRepair.lastActivityMs`, and the backlog's `fullServers` | A move without room stayed pending, and the new server got no replica. | `PlacementTimersTest` |
| `ReplicaRepair.lastStableMs`, now counted from the first postponed plan | Successive restarts postponed optional moves without limit. | `PlacementTimersTest` |
| `UnreachableReplicas.repairingShards` | Each leader began 8 further repairs for one partition. | `PlacementTimersTest` |
| `RecipientHealth`, `PinnedChunks`, `DiskSizes` | See job-progress.md. | `LeaderTimersTest` |
| `StallMonitor`'s ages of moves, `KeptCopies`' ages, `CopyRateRecorder`'s results | Already logged | |

The first timeout of a cutover has no backoff, because it is usually a fault that has passed, and 15 s would then delay the commit for nothing.

## Measured on every coordinator

The silence, steadiness and mass outages of servers (`NodeLiveness`), the operation rates and separable load (`OperationRates`), and the shards' latest reports. The shards' own leaders time unreachable replicas.

## In memory

These were decided by reading, without a test of their own.

| Field | Why its loss is harmless |
|---|---|
| Every `next…Ms`, `…ExpiryMs`, `updateTimeMs`, `sharedMs`, `lastTickMs` and `ChunkRepair.retryTimesMsByServer` | They pace scans or expire caches. A new leader runs the scan at once. |
| `TrackedCopy`, `ReshardDriver`'s queues, `AbortConfirmations`, `DirectiveSender`, `ListQueue`, `ShardLoads`' projections and weights, `ChunkRepair`'s violations, `DrainRecipients`, `JobThrottle`'s shares | They are rebuilt from the log, the reports or the first plan. |
| `MoveOpener`'s counts, reserved space, and every flag of a proposal | The proposal is applied or lost before the next leader begins. |
| `StallMonitor.unloggedMs`, `TrackedCopy.lastProgressMs` | A term loses at most 0.5 s of a stall, so the 10 s become at most 12 s. |
| `DrainDriver.runs` and `cursor`, `Balancer.lastChunkBy…` | They only keep adjacent chunks together. |
| `ShardLoads.roomExpectedUntilMs` | The balancer takes the present room for final up to 10 s early, which can cost a few extra chunk moves. |
| `GrowthMonitor` | It shows the growth since the term began, so the tolerance is lower. That can cost extra moves under fast inserts. |
| `ChunkSplitter.separableSinceMs`, the plan's `SHRINK_TIMEOUT_MS` | They need one term of about 2 s. |
| `ProgressMeter`, `NodeRemovals`, `ReplicaProgress`, `CopyRateRecorder`'s period | They only feed forecasts, which then rest on a shorter time. |
| The backlog's `targetsByShard` | Each leader drafts them again. If it drafts others, some chunks move twice. Logging them would grow with the shards. |

## Not solved

- The backlog's `examinedServers` begin empty in each term. In a cluster so large that one term's plans cannot examine all servers, the later ones are never tried for an exchange of replicas. That only evens out bytes.
- The check of an import's room ignores the replicas that a running removal has yet to move, and the reverse: [capacity-1](../bugs/capacity-1.md). The removal then waits for room, and says so.

## Two removals that fit one at a time

A lead said that two removals in one log batch are both accepted. They were also accepted one after the other, because a leaving server counted as room, and its replicas as nothing.
The check now covers all leaving servers, and a leader proposes one removal at a time (`ConcurrentRemovalsTest`). A drain needs no such rule, since it adds no rows to the cluster.
