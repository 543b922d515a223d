# bootstrap-1: coordinators that are bootstrapped again know no added shard

**Found by** a model testing the creation id, and reproduced by another on real processes. After `shard add`, a reshard to the new shard and the loss of the only coordinator, `status` advised a backup.
`backup` then exited 3 with "chunks moved during the cut", and `export` 75. The running routers still read all 200 rows.

**Cause.** `shard add` does not change the cluster file, from which a bootstrap takes the topology. A backup cuts the shards of that topology, and rightly refuses a cut with a gap.

| Option | Why not |
|---|---|
| `shard add` writes the shard into the file | The coordinators' hosts have other copies of the file, and the command also has an HTTP route. |
| The client takes the topology from a server | It drops a topology that the coordinators lack, which it must after a restore of volumes. Servers can also have different versions. |
| The new coordinators adopt a server's topology | It brings the earlier creation id and nodes that their own log never added, and heartbeats carry no topology. That is a new recovery protocol. |

None was built for 0.6.2. **Fixed in 0.7.0** by the third: [`recover --coordinators`](../decisions/coordinator-recovery.md) replaces the second bootstrap, and takes the topology from the servers. The rest of this file describes 0.6.2.

**What works.** List the missing shards in the file with `weight: 0`, and bootstrap once more. `backup` and `export` then had all 200 rows. With the default weight the backup did too, but `export` failed, because the first map differed. The error and the manual now say so.

**No command omits rows silently.** A third model moved 60% and then all of the rows to the added shard, and ran these, the first two lines also after a restart of the servers:

| Command | Exit |
|---|---|
| `backup --repository` beside an earlier backup, `export` with and without `--range` | 75 |
| `backup --output` | 3 |
| `restore` | 75 |
| `snapshot --shard` of each known shard | 0, with that shard's rows. `verify` of the set exits 3. |
| `health` | 3 |

`locate` and `shard list` show the new coordinators' map, as after any rollback.

**Test.** `CoordinatorRecoveryTest.emptyCoordinatorsLearnTheShardsAndServersThatTheirFileLacks`.

## Emptied servers

A server with an empty directory takes the new coordinators' creation id.

**bootstrap-2.** Its peers have the earlier id, and refuse it. Reads through them, `backup` and `export` had all 200 rows. Admitting it would also admit an old disk into a recreated cluster, which the id exists to prevent.
After a recovery all servers share one history, so it is an ordinary empty disk: `CoordinatorRecoveryTest.serverThatIsEmptiedAfterTheRecoveryCatchesUp`.

**bootstrap-3.** If a shard of empty servers forms before an old server is heard, the coordinators take the cluster for a new one, and refuse the old servers.
With three single replicas, all rows were moved to the third. The other two and the coordinator were emptied, and the third started last.
129 of 200 reads through an emptied server said "not found", and `export` exited 0 with 71 rows. `backup` exited 3, because two shards claimed the same chunks, and `status` showed the third server as down.
No row was destroyed: after a `stop`, `snapshot --shard` of the intact shard saved all 200.

| Option | Why not |
|---|---|
| Log the rollback when a refused server appears | A recreated cluster beside one old disk looks the same, and would never move a chunk again. Reads before that would still be wrong. |
| `export` refuses while a shard is forming | After an ordinary new bootstrap all shards stay forming, and `export` is the remedy. |
| A new cluster serves only once all its shards have formed | One absent server would keep every new cluster down. It also misses a shard that the file lacks. |

`export` has since been fixed, and the last option was tried: see [bootstrap-3](bootstrap-3.md).
