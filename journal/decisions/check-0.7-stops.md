# Independent check of 0.7.0: stops, aborts and the recovery of coordinators

A model that wrote none of this code followed the manual on real processes, on one busy machine with at most eight nodes. Unless a row says otherwise, a Redis client wrote ascending versions of a growing set of keys through every
server, and each reply and a final read were compared with that record. **No run lost an acknowledged write, gave a false OK, or moved a chunk after an acknowledged stop.**

## Recoveries in random orders

The case `shuffled-recoveries` draws, for each round, which coordinators get old or empty disks, what is in flight, the order of their starts, and five faults before and during the command. It then does only what the
command's messages say. After each round it compares the map with the shards' own chunks, reads all rows through two routers, and exports a new backup. At the end it restores the last backup into a new cluster, whose coordinator is lost during that restore.

```sh
cd verification
RECOVERY_SEED=8 RECOVERY_COUNT=5 python3 -m regressions shuffled-recoveries
```

| Drawn | From |
|---|---|
| In flight | Balancer moves, a reshard's commit, a split (only with 16 chunks), a backup, a new shard |
| Faults | A dead or paused server, a restart of all servers or of a coordinator, the command killed or run concurrently, a lost disk that returns, a second loss |

| Seeds | Build | Rounds | Restores | Result |
|---|---|---|---|---|
| 4 to 7 | Before the fixes | 20 | 3 | One round waited for a dead server beside one that had just restarted, as it must. The message named no remedy, so the case did not start it. |
| 1, 6, 8, 9, 10 | After them | 22 | 5 | Passed |

A first version returned a lost disk before the command. That disk was current, so the group rightly had nothing to recover. The case now kills a first command before that step.

No such round met a move that only one shard had applied. With single replicas and 8,192 chunks, pausing a server 150 ms before the loss did: two of eight recoveries completed 13 and 12 moves.

## Procedures with one fault

| Procedure | Result |
|---|---|
| One, two or all of three coordinators get disks from before a stop or abort, beside paused servers (5 runs) | One catches up. Otherwise the rollback is logged, and stops are rejected. `stop`, `start` and `outcome` are `retryable` while most witness shards are paused. |
| The only witness shard is paused, and rolled-back coordinators resume a reshard between two other shards (a lost stop and a lost abort; no load) | No move opens. |
| A disk and a cluster file from before a growth from one coordinator to three | It waits. After `recover --trust-disks` it logs the rollback, and the recovery ends the aborted job. |
| 0.6.2 is killed with moves in flight, and upgraded | The witness shards are 0 to 8 of 11. A return to its coordinators' disks is detected and recovered. |
| Six of nine witness shards are drained, and a server is lost | They are repaired. Stops are OK beside a dead server, and `retryable` beside two. |
| The coordinator leader is killed about every 3 s for 25 s | 249 stops, the slowest in 0.14 s |
| A sole coordinator and a server get disks from a clean shutdown (nine rows) | Reads are unavailable until the current server returns, and then have the new values. |
| A copy of a server with single replicas starts at another address while the original is down (no load) | It acknowledges nothing, and exits when the original returns. |
| Nine bodies of `POST /v1/start`, and plain, repeated and ambiguous starts (no load) | As in the manual. `members_unchanged` is false after a repair under the hold. |
| Six partial partitions, each also with a start of all nodes after `kill -9` | Every stop of a running cluster is OK within 4 s, even over one link between coordinators and servers. Four of the cold starts serve; see below. |
| The coordinators are lost right after a split (2 runs) | The recovered map has the new chunk count. |
| Recoveries with TLS, new addresses, new ids, a replaced coordinator, a removed server, a replica move in flight, an emptied server, a paused follower, and in turn with `restore --volumes` (the last two without load) | All finish. |

## Findings

| Finding | Outcome |
|---|---|
| `salvage` was rejected after a logged rollback, although it is the remedy for shards that contradict each other. | [Fixed](../bugs/salvage-after-rollback.md) |
| A repeated map version, a busy loop of refused repairs, shards shown as forming, and waits without a remedy | [Fixed](../bugs/recovery-in-progress.md) |
| Servers kept their volume markers after a recovery, and did not serve after their next restart. | Its author had found it too, and fixed it. |
| After a power cut, **one** broken link between two coordinators, or between two of four servers, keeps the whole cluster from serving. Each replica needs both peers' answers, which are not relayed, and verification needs the coordinators and most witness shards. | Open. It costs only time, and ends with the repair of the link. |
| A recovery waits in a partial partition. | Stated in the manual |
| Until the recovery, rolled-back coordinators show an aborted job as `running`, and a lost command as `not_found`. | Open. `status` names the rollback, and the job cannot advance. |

## The tests that changed with this design

| Test | Verdict |
|---|---|
| `SoleCoordinatorTest` | The added blocked links only keep the tests' precondition, that the server is cut off. The case for core-3 accepted any `retryable`; it now requires the witness shards as the reason. |
| `RollbackDetectorTest` | The changes follow the design. The check of a backup after a rollback had been deleted; it is back, with the opposite result. |
| `LostCoordinatorsTest` (deleted) | Its three cases are direct assertions in `CoordinatorRecoveryTest` and `BootstrapTest`. |
| `DuplicateNodeTest` | The two deleted cases tested the deleted admission. No transport test accepts a server of single replicas any more, but every process test with one replica needs that. |
| `CutoverTest`, `HealingTest`, `RequestRouterTest`, `CounterexampleReplay` | A separate witness shard; the assertions are unchanged. |
| `FullSizeScenariosTest` | It no longer checks the reply to one start, but waits for a commit that needs that start. |
