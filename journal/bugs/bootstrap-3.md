# bootstrap-3: an empty shard hides the rows of an intact one

**Fixed in 0.7.0** by [explicit history](../decisions/explicit-history.md): a bootstrap waits until every node of the file has answered that it is empty, which is the attempt that is rejected below. An empty cluster loses nothing by waiting, and its operator is present. A server that the file lacks is still not seen. `BootstrapTest` and `SecondBootstrapTest`, which replaces `EmptiedShardTest`, cover it. The rest of this file describes 0.6.2.

**Found by** a model testing [new bootstraps](bootstrap-1.md#emptied-servers). The coordinators and all servers of a shard lose their disks, and that shard forms before an old server is heard.
It then serves its initial chunks, although they had moved to an intact shard.

## The commands

Three single replicas, with all 200 rows on the third. The other two and the coordinator were emptied. One run each:

| Command | 0.6.1 | Now |
|---|---|---|
| `export` | Exit 0 with 71 rows | Exit 3, and no file |
| `export --range` within the third's initial chunks | Exit 0 with its 45 rows | The same |
| `salvage` of the third | Exit 0 with 71 rows | Exit 3 with a warning. In `EmptiedShardTest` the file has every row. |
| `GET` through an emptied server | 129 not found | The same |

`backup` already exited 3. `snapshot --shard` claims only one shard, and saves all of that.

**`export`** ends by asking every shard for its chunks, and fails if two claim a selected position throughout `--timeout`. One round does not suffice, because a donor lists a frozen chunk
until it has applied the commit. The rounds are intersected by position, so successive cutovers do not add up to a lasting overlap.

| Other option | Why not |
|---|---|
| Fail if the shards are of two creations | Without earlier moves nothing is hidden, and `export` is the remedy. |
| Check only the shards that are forming | It needs the coordinators, and `export` works without them. |
| Require every shard to answer | One dead shard would block the export of all others. A silent shard gives a warning instead. |

It costs one query a shard, and 5 s more if a shard is down. Beside 151 successive reshards, 20 exports of 2,000 rows were all complete, and so was one without the coordinator. By reading, a donor that cannot learn of its commit for the whole timeout fails an export that has read the recipient.

**`salvage`** followed the new coordinators' map. A forming shard has had no directive from them, so if it claims chunks, `salvage` now follows the shard, as after a logged rollback.

**Tests.** `EmptiedShardTest` on real processes, and `OwnershipCheckTest`.

## Plain reads have no complete fix

Take a key in the initial chunks of shard 0, and two executions:

| | |
|---|---|
| A | A new cluster starts for the first time. Server S has not started, or is not in the cluster file. |
| B | The key's chunk has moved to a shard on S. All other nodes lose their disks and start from the same file. S has not started. |

Every running node has the same disk, file and messages in both, for as long as S is silent. So a read of the key gets the same answer, and only "not found" is possible, because no running node has the row.
It is right in A and wrong in B. To give none in B is to give none in A. If the file lacks S, A has no fault at all, and no cluster could ever start.
The same holds for `SCAN`, and for an `export` that cannot ask S. Once S runs, B still equals a cluster that was created again on purpose beside an old disk, which must keep serving.

**Attempt at a part.** If the file lists the intact shard, A has an absent server, and could wait for it. In `TopologyDriver`, no shard was activated before all had reported a leader without unknown decisions.
In `LostCoordinatorsTest` the late server then made the coordinator log the rollback, and four other classes of simulator tests of first starts and creations passed. No random seeds were run. It was not adopted:

- In A no shard had formed after 120 s. One absent server keeps a whole new cluster down: until the repair timeout with three replicas, by reading, and for good with one. Promise 8 covers the other shards there, and B, with every disk of two groups lost, is beyond promise 9.
- By reading, a cluster that is created again beside one old single replica would always log a rollback, and never move a chunk.
- It still misses a shard that the file lacks, or places on other servers than it had.

**Expected to fail.** The reads in `EmptiedShardTest`, and `LostCoordinatorsTest.coordinatorHearsAnOldServerAfterEmptyOnesHaveFormedTheirShards`.
