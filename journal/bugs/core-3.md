# core-3: a coordinator with a disk from when it was the only voter elected itself

**Found by** a model testing the core. It answered `stop` with OK, while the real group of three went on moving chunks.

**Cause.** Recovery asks the voters of the best known log. A log with one voter names nobody to ask.

**Fix.** Such a replica treats as voters its learners, the coordinators of its topology, and any coordinator with a later id that its cluster file, a peer or a server's heartbeat names. Ids ascend, so a removed coordinator in an outdated file is not awaited.
The file may be as old as the disk, so a restart listens for 1.5 s, and later evidence starts the recovery again.

**That was not enough.** With an old file too, and no message from any node, it could not be told from a real single coordinator. A second model saw it lead one more term when its peers returned: the terms that it
had won alone made its log the best one, so recovering again changed nothing.

**Second fix.** Silence proves nothing, so it now needs a positive answer from outside the group. Servers name the coordinators of their saved topology, a restart waits for such heartbeats, and the second
voter is promoted only when the servers name it. The two sets intersect (`growth.pml`). Only the recovery waits: a running coordinator still stops without any server.

| Option | Verdict |
|---|---|
| One witness, and an announcement to all | A restored image of a machine with the coordinator and a server is its own witness. |
| Majorities on both sides | The old disk knows an old set of servers, whose majority need not intersect a later one. |
| A witness must have recovered | Servers with shutdown tokens need the coordinator to recover, so both would wait. |
| An announcement to all, without exception | One dead server would block `node add`, against the simulator's liveness phase. |
| **Up to three witnesses, and all but one** | Chosen. From four servers on it also covers one old server disk. Of three servers it needs two, or one dead server would block every restart. |

**Two faults that a third model found in this.** I had exempted the founder, so that a new cluster needs no server. But the first coordinator, wiped and started with its original `--bootstrap` and cluster file, is a founder too,
and acknowledged a stop alone. It now waits like any other. And `recover --trust-disks` required a quorum of the merely possible voters, so it refused the case for which the manual offered it: an added coordinator that never starts.

**Limit.** All witnesses can be ignorant only through further wrong disks: two of three servers, one of which has heard no coordinator since before the growth, or removed servers that still run.

## Why the election cannot be prevented

Each pair of histories gives the restarted coordinator C the same disk, file and messages, for any length of time. So C acts the same in both.

**Only outdated nodes.** C and its servers are copied at time t.

| | History A | History B |
|---|---|---|
| After t | All lose power, and start again. | The group grows to three voters, which go on moving chunks. C and the servers that it can reach start on the copies, cut off from the others. |
| A `stop` on C | Must be answered, or one coordinator never survives a restart (promises 8 and 9). | Must not be acknowledged (promise 1). |

No rule before t helps, because the copies precede the growth, and no rule after t reaches them. A lease or a clock only makes A wait for an operator after a long power cut. What is left to choose is the number of witnesses.

**Three servers.** In A, S1 is dead and C restarts beside S2 and S3. In B, S3 is cut off during the growth, and then C and S2 start on their copies and reach only S3. Spin finds B in 9 steps (`growth.pml` with three servers and one old disk).

| Attempt | Result |
|---|---|
| C waits for all three | Holds, and A never resumes: one dead server ends every `stop`. |
| The growth waits for all three (`maxUnawareCount = 0`) | Holds in the model, which has no removal. By reasoning it does not in the product: a dead S3 must be replaceable, or the group could never grow, and an S3 that was replaced while cut off knows as little. |

**Shards.** No command changes the replica count. A shard with one voter has one replica, for which no old disk is covered.

**Cost.** A single coordinator restarts 1.5 s later. It waits while too many servers are down, and the second coordinator votes up to a heartbeat later. If it restarts after `node add` of a coordinator, it waits for that node, or for `recover --trust-disks`.

**Test.** `SoleCoordinatorTest`, and the races of `GrownGroupHasNoSoleVoter`.

**Closed in 0.7.0.** The argument above shows that C may be *elected*. The promise needs only that it does not *acknowledge*, and a heartbeat was too weak a witness: in history B with three servers no shard
can commit. With [witness shards](../decisions/witness-shards.md) C answers `retryable` (`SoleCoordinatorTest.diskFromBeforeTheGrowthAcknowledgesNoStopBesideOutdatedServers`). What remains is a complete
copy of the cluster, of which the stop is true.
