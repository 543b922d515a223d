# core-3: a coordinator with a disk from when it was the only voter elected itself

**Found by** a model testing the core. It answered `stop` with OK, while the real group of three went on moving chunks.

**Cause.** Recovery asks the voters of the best known log. A log with one voter names nobody to ask.

**Fix.** Such a replica treats as voters its learners, the coordinators of its topology, and any coordinator with a later id that its cluster file, a peer or a server's heartbeat names. Ids ascend, so a removed coordinator in an outdated file is not awaited.
The file may be as old as the disk, so a restart listens for 1.5 s, and later evidence starts the recovery again.

**What remains.** With an old file too, and no message from any node, it cannot be told from a real single coordinator whose servers are down. Requiring answers from servers would close that, and would make a stop depend on them. That was not built.

**Shards.** No command changes the replica count. A shard with one voter has one replica, for which no old disk is covered.

**Cost.** A single coordinator restarts 1.5 s later. If it restarts after `node add` of a coordinator, it waits for that node, or for `recover --trust-disks`.

**Test.** `SoleCoordinatorTest`.
