# bootstrap-1: coordinators that are bootstrapped again know no added shard

**Found by** a model testing the creation id, and reproduced by another on real processes. After `shard add`, a reshard to the new shard and the loss of the only coordinator, `status` advised a backup.
`backup` then exited 3 with "chunks moved during the cut", and `export` 75. The running routers still read all 200 rows.

**Cause.** `shard add` does not change the cluster file, from which a bootstrap takes the topology. A backup cuts the shards of that topology, and rightly refuses a cut with a gap.

| Option | Why not |
|---|---|
| `shard add` writes the shard into the file | The coordinators' hosts have other copies of the file, and the command also has an HTTP route. |
| The client takes the topology from a server | It drops a topology that the coordinators lack, which it must after a restore of volumes. Servers can also have different versions. |
| The new coordinators adopt a server's topology | It brings the earlier creation id and nodes that their own log never added, and heartbeats carry no topology. That is a new recovery protocol. |

None was built.

**What works.** List the missing shards in the file with `weight: 0`, and bootstrap once more. `backup` and `export` then had all 200 rows. With the default weight the backup did too, but `export` failed, because the first map differed. The error and the manual now say so.

**Expected to fail.** `LostCoordinatorsTest.coordinatorKnowsAShardThatTheClusterFileLacks`.
