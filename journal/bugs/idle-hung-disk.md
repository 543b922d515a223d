# A disk that hung while nobody wrote was not repaired

**Found by** a model reading the repair code. A node called its disk hung only while a sync or flush was pending, and an idle node starts none. Its replicas counted as spares until the next write or `health`.

**Fix.** A node whose log has had no sync for 10 s saves one hard state again. The existing timeout of 2 s then applies.

| Other option, by reasoning | Why not |
|---|---|
| A probe file with its own thread | It tests another path than the one that acknowledges writes, and the simulator would need a fake of it. |
| An empty entry in each group | It costs a commit on three disks for each shard, instead of one record for each node. |

**Cost.** One commit of about 100 bytes every 10 s on an idle node. A server without replicas is not probed. Nor is one that is out of space: the first version was, and `FullDiskTest` showed that this blocks a log which would have needed no write.

**Test.** `StalledServerTest.diskThatHangsWhileNobodyWritesIsRepaired`.
