# replica-1: a shard of one replica on an old disk keeps its old chunks (open)

**Found by** reading, and reproduced in the simulator. It needs shards of one replica, which is not the default, and a disk from before a move.

**How it shows.** The writes since that disk was copied are lost, as in [disks-1](disks-1.md). The shard also keeps the chunks that it had then. In the test, an old donor and its recipient owned 12 of 8 chunks together.
An old recipient left 4 without an owner, whose reads failed for good. `status` had no warning in either case. By reading, a router with an old route writes to the old donor, where no other router reads.

**Cause.** A sole replica recovers without asking anyone, so no operator has to trust its disk, and only that causes a [correction of ownership](../decisions/check-0.7-survive.md#options-for-a-trusted-old-disk).

| Option | Why it was not built |
|---|---|
| Every start of a sole replica logs a doubt | It is complete. But such a shard would serve nothing after a restart until the coordinators answer, and each restart during a cutover would write the moved chunks to `saved-rows/`. That changes every ordinary restart, and came too late for a campaign of seeds. |
| Each directive has the map version of the shard's last closed move, and a shard below it logs a doubt | It leaves ordinary restarts alone, but needs that version in the coordinators' state. The old donor still serves until its first directive. |
| Each directive has the shard's number of chunks | The same gap, and it misses an exchange of chunks. |

The second option, with a shard that waits for one directive after its start, is the likely fix.

**Remedy.** Never put back the disk of a single server. After doing so, restore a backup, or [salvage](../../docs/operating/scrub.md#salvage) the rows into a new cluster.

**Test.** `SoleReplicaTest` is expected to fail.
