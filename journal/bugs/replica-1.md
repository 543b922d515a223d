# replica-1: a shard of one replica on an old disk kept its old chunks (fixed in 0.7.0)

**Found by** reading, and reproduced in the simulator. It needed shards of one replica, which is not the default, and a disk from before a move.

**How it showed.** The shard kept the chunks that it had when the disk was copied. An old donor and its recipient owned 12 of 8 chunks together, and a router with an old route wrote to the donor.
An old recipient left 4 without an owner, whose reads failed for good. `status` had no warning. A disk without the receipt of a committed move also blocked every stop.

**Cause.** A sole replica recovers without asking anyone, so no operator has to trust its disk, and only that caused a [correction of ownership](../decisions/check-0.7-survive.md#options-for-a-trusted-old-disk).

**Fix.** A sole voter logs `check_ownership` as the second entry of each leadership. It is a doubt of ownership, so the shard serves nothing until a directive with its random id brings the map's chunks.
If the shard has a receipt for each listed commit, and owns exactly those chunks after them, it applies the directive as usual. Otherwise it applies the existing correction.

| Option | Verdict |
|---|---|
| Every start of a sole replica logs a plain doubt | Each restart during a cutover would write the moved chunks to `saved-rows/`. The model has it as `check-ignores-receipts`. |
| Each directive has the map version of the shard's last closed move, and the shard waits for one directive | It was the first plan. It needs new state in the coordinators, which checkpoints of 0.6.2 lack. Not any directive will do, since one may be from before the start (`any-list-ends-check`), and a closed move says nothing of a lost receipt (`check-precedes-decision`). |
| Each directive has the shard's number of chunks | It misses an exchange of chunks. |
| **Every start logs a doubt that ends without a correction if the shard matches the map** | Chosen. The coordinators store nothing new, and every path that refuses requests during a doubt exists already. |

**Cost.** A restarted sole replica waits for the coordinators. Before, any verified peer sufficed, and only a cold start needed them. A restart also aborts a move for which the coordinators hold that shard's receipt and have not
decided, so its copy begins again. Both apply to any shard while it has one voter, as after `recover --lost-nodes`. `salvage` needs the coordinators as before, and reads a shard that has a doubt.

**What failed.**

- `restore --volumes` never finished with shards of one replica, which `BackupAcrossHistoriesTest` showed. The leader ignored reports with the old history number, and the shard raises that number only with the answer to its doubt.
  The leader now answers a doubt in such a report too. By reading, a doubt of `recover --trust-disks` had the same fault.
- `ContradictingShardsTest` restored a sole replica together with the coordinator, and needed it to serve. It now waits, since that coordinator has lost entries. The test has two replicas for each shard instead, and the same assertions.
- The first test of an old route passed without the fix, because its reader also began with the old routes. It now reads the recipient's rows.

**What remains.** The writes since the disk was copied are lost without a warning, as in [disks-1](disks-1.md), also those of a chunk that has left and returned.
By reading, the coordinators do not check which server reports a doubt. If the replica has moved to another server that is down, the old disk can serve until its server receives the topology.

**Tests.** `SoleReplicaTest` has 11 cases. The 7 with an old disk fail without the fix, and the other 4 are ordinary restarts. `correction.pml` has the bug as `sole-replica-skips-check`.
On real processes, an old donor saved its 2 chunks, `status` named their range once the recipient was old too, and importing the files brought back all 100 rows.

**The former server (fixed in 0.8.0).** The answer to a doubt went to whichever server had reported it. It now goes only to the shard's replicas in the topology, so the former server serves nothing.
The test is `DirectiveSenderTest.doubtOfAFormerMemberIsAnsweredOnlyToThePresentOnes`. The fault was never shown on real processes.
