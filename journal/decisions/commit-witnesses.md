# Commit witnesses

## The problem

Two known losses had one cause: a commit was known to only two machines.

- [stalls-7](../bugs/stalls-7.md): after a power cut that one machine does not survive, its groups waited for `recover --trust-disks`. With seven servers, 1,134 of 2,000 rows were readable a minute later.
- [disks-1](../bugs/disks-1.md): two old disks beside a lagging replica lost writes, and nothing reported it.

To resume with one machine dead and one disk old, a commit must be known to three machines, of at least four.

## Options

| Option | Verdict |
|---|---|
| Trust disks after a crash | It gives up the promise about old disks. |
| Five full replicas | It works, for 67% more disk and write traffic. See the measurements. |
| The coordinator records lagging replicas | A write beside a slow replica would need the coordinators. |
| Two witnesses as Raft voters, placed by the coordinator | The first plan. Not built: see below. |
| **Two witnesses that are no voters, chosen by the leader** | Chosen. |

**Why they are no voters.** A voter compares logs, so it needs branches, memberships and a recovery of its own, and every use of the voters (snapshots, retention, transfers, revocation, repair) would need a case for it.
Revocation and tokens would end among five voters, so a restart during a zone's outage would wait more often. And every replacement of a silent witness would be a new topology for all servers.

Instead, Raft among the replicas is unchanged, and a witness only adds a condition: all voters, or one witness. A witness decides nothing. It keeps three maxima, grants every ballot and knows no membership.
Its position is on a majority of the voters in the leader's term, so no later leader overwrites it. Any server is a witness for whoever asks, so the leader can choose, and the topology has no new field.
Records are never deleted, except by a restore: one is about 100 bytes, and a deletion would need its own protocol.

## What the simple version got wrong

The model found the last row, in code that was written before it. The others were found by reasoning. Each is now a race of `commit_witnesses.pml`, or a test.

| First guess | What breaks | Rule |
|---|---|---|
| Send the position beside the entry, to save a round trip | After a power cut the witness names an entry that only the dead machine has, and the group waits again. | `witness-precedes-data` |
| Only commits need a witness | An old disk forgets its vote for the absent voter, and the term gets a second leader. | `election-skips-witness` |
| A witness needs no recovery | A paused leader holds an acknowledgement of a disk that was since rolled back. An emptied witness completes its commit. | `witness-start-ignored`: the reply has a start id, and counts only for a ballot or entry that was created after that id was known. The voters' replies to it then show what the witness forgot. |
| Revocations and tokens are unaffected | Both assume that every later start is known to both peers. One that recovered through the witnesses is not. | `proof-skips-witness`: they need one witness's answer. That costs little, because the group could not commit without one. |
| Three of four voters need no witness | The fourth does not know of the new membership, and recovers an old disk with the witnesses. | `three-voters-skip-witness` |
| Replace witnesses with an ordinary entry | Replicas that lack the entry ask the old witnesses, which saw nothing. | `witness-change-is-not-joint` |
| Reads need no witness | A copy of a node recovers without the leader, whose reads the original still confirms. | Reads use the same quorum. |
| Keep a silent witness if there is no other | It helps no recovery, which needs both, and leaves commits one failure from a stop. | Two witnesses or none. |
| Take any two servers outside the replicas | A zone with one replica and both witnesses becomes critical. | `WitnessCandidates` |
| A token is void after any change of membership | A slow shutdown of all servers changes the witnesses. | Only the members are compared. |
| Take the lowest floor that any sufficient answers allow, as without witnesses | Two old disks recover from each other and the witnesses, and ignore the third voter, which has a commit of the last second. That case lost nothing before. | The witnesses replace only a voter that is silent. |

## Costs

- A shard stops if a replica is down and both witnesses fail within 3 to 5 s, where it went on before. That is three of its five machines, and is inherent: the remaining two cannot tell anyone else. `recover --trust-disks` ends it.
- A commit or read waits for the third replica, for up to 2 ms, before it asks the witnesses. Asking at once would add four messages and two syncs to almost every commit.
- At first the leader also waited those 2 ms for a voter that it knew to be dead. That made each failover 4 ms longer, which `FullSizeScenariosTest` showed.
- Volumes that are put back without markers and without `restore --volumes --unmarked` are a loss of acknowledged writes, and a witness may now report it. Such a shard waits for that command. `VolumeRestoreRun` acts as that operator.
- An idle shard sends two requests a second, which cause no sync. There are no further heartbeats. Shards of the same three servers have the same witnesses, so their requests share batches.

## Measurements

One group on simulated time, with 0.1 to 0.5 ms for each message and 0.2 to 1 ms for each sync. 2,000 writes and 2,000 reads, one at a time, at the leader. Times are median / p99 in ms.
[One run on real processes](drain-trace.md#commit-witnesses) gave 1 to 24% for the median write, and 15 to 49% for the p99.

| Group | Write | Read | Raft messages for each write |
|---|---|---|---|
| 3 replicas | 1.03 / 1.59 | 0.50 / 0.82 | 6.0 |
| 3 replicas, 2 witnesses | 1.38 / 1.84 | 0.70 / 0.97 | 6.0 |
| 5 replicas | 1.12 / 1.51 | 0.56 / 0.79 | 12.0 |
| 3 replicas, one down | 1.21 / 1.81 | 0.60 / 0.94 | 3.0 |
| 3 replicas, 2 witnesses, one replica down | 2.25 / 3.06 | 1.10 / 1.58 | 7.2 |
| 5 replicas, one down | 1.21 / 1.63 | 0.60 / 0.87 | 9.0 |

Five replicas answer sooner, but send twice the messages and store 67% more. The first run had a p99 of 21 ms beside a dead replica: when the leader's own sync completed the majority, nothing asked the witnesses before the next tick.

On real processes, `guarantees/stalls_7.py` and `guarantees/disks_1.py` passed.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/recovery.md) has the outline.

In a cluster of five or more servers, each shard of three replicas has two **commit witnesses** on other servers. A witness stores only a term, the incarnations and one log position, and no entries or rows.
It can tell a recovering replica how far the log had come. With witnesses, a shard resumes by itself after a power cut that one machine does not survive, and it reports a loss from two old disks.
They are unrelated to [witness shards](../../docs/internals/rollback.md#witness-shards). Coordinators have none, but five coordinators survive the same power cut.

| Step | Needs |
|---|---|
| An election, a commit or a read | A majority of the voters, and also either all voters or one witness |
| Step 3 of a recovery | Both witnesses together count as the answer of one voter that is silent, or has not answered for 5 s. A revocation or a shutdown token needs the answer of one witness. |
| The floor of a recovery | It must reach the position of every witness that has answered. A recovery waits 5 s for a silent witness, unless enough peers have already recovered. |

The leader sends the witnesses a position only when a majority of the voters holds it durably. It does so every second, and at once when the last voter is down or 2 ms late. So while a replica is slow or down,
a write takes one more round trip and sync, and a read one more round trip. These requests share the turn's `RaftBatch` and log sync.

The leader chooses the witnesses, and logs them in the membership. That needs no coordinator and copies nothing, so no hold delays it. `GET /v1/shards` lists them as `commit_witnesses`.

| Event | Result |
|---|---|
| A leader begins, or the topology changes | It takes the first two servers that reply, from up to eight that are ranked by zone, host and a hash of the replicas. It never takes two in a zone or host that has a replica and whose loss leaves two, also during a replica move. |
| A witness is silent for 3 s, is being removed, or gets a replica of the shard | The next server replaces it. The change needs an old and a new witness, or all voters. `node remove` waits for it while the shard has a leader. |
| Fewer than two servers reply | The shard has no witnesses until two do. |
| A witness restarts | It counts again for the ballots and entries that follow its start, because its disk may be old. Without a position it answers no recovery. |
| A witness starts from a [volume snapshot](../../docs/operating/snapshots.md#volume-snapshots) | It deletes its records. |
| No log reaches a witness's position | The shard waits, and `status` names the entry. Put a current disk back, or give up those writes with `recover --trust-disks`. |
| A replica is down, and both witnesses fail before the first is replaced, which takes 3 to 5 s | The shard stops until one of the three returns, or until `recover --trust-disks` or [`--lost-nodes`](../../docs/internals/recovery.md#lost-nodes). So does a partition that separates those three from the other two replicas. `node can-restart` refuses to cause that. |
