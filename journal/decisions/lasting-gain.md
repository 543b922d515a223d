# A replica moves only for a lasting gain

## Problem

In 0.3.0 a server's weight followed its usable space, which is stored bytes plus free bytes. Logs and files in transit are in neither term, and moves
produce both. So each move changed the weights that had caused it. With 7 servers on 800 MiB file systems, half of each taken by other files, 8 shards and steady
overwrites, 68 replicas moved in the first minute, and 132 in the next, under a stop.

## Sizes

| Option | Verdict |
|---|---|
| The capacity alone | No move changes it, but a disk that other files half fill would always be at its guards. Not built. |
| The capacity less the other files, from the size of the data directory | That needs a walk of the directory, which races with the free space and misses unlinked open files. Not built. |
| The largest recent measurement | Chosen. A server's own garbage only ever lowers the measurement. Growth by 10% counts at once, and a loss of 20% only after 10 minutes in which nothing moved. |

While anything moves, the sizes can therefore only grow, and only a few times. The same run then moved no replica in either minute. The cost is that a
real loss of space takes 10 quiet minutes to count, and a change of the coordinator's leader begins them again. The guards at 85% and 90% act meanwhile.

A move for evenness must also gain half of what it gains between equal disks. Before, with 24 replicas on 7 servers, any difference in size moved one.

## Compression

0.3.0 used one ratio of stored bytes to rows for the cluster, assumed 1 below 1 GiB a server, and never went below 0.2. A replica with 547 MiB of rows, which filled 15% of a
512 MiB disk, found no room on an empty one. Each server now reports RocksDB's estimate for each replica's key range, and the least ratio among a shard's live replicas counts,
since a rebuild copies no old versions. The same replica was then rebuilt within 11 s of the kill, with a repair timeout of 5 s.

The first trial of that fix still failed. The build directory held the jars of two versions.

## Bytes moved

`RandomClustersTest` divides the bytes written to servers by the least that leads from the same initial to the same final placement. It does not ask whether a
nearer final placement would have done.

| Change, each on top of the last | Disks of 0.3 to 4 times the mean load, with overlapping events (120 seeds) |
|---|---|
| Shares follow the target replicas at once | 1.46 |
| The balancer waits while a plan is about to move replicas | 1.37 |
| A plan repeats its passes on drafts, and logs only the net moves | 1.27 in the first phase, 1.31 in the second |
| The balancer also waits until those replicas have been copied | 1.27 and 1.29. Rejected: with full replicas that is hours. |

The target of 1.1 is missed there. The test's 40 seeds gave 1.30 to 1.41 on later versions, whose spreading by chunk moves adds moves. Traces show two causes: a replica is copied before its shard shrinks to its share, and a new server is served
seconds before a dead one is given up.

Equal, full clusters that lose a server and get it back gave 1.06 for the repair, but 1.34 with the return. The returned server took a replica from a server that had only its share. That left
counts of 4 and 2, and the shares followed that passing state, from 100 chunks to 21 and back. Now servers above their share give first, and the shares wait while a move
frees room that another lacks. That gave 1.13, and with the [limit on spreading](cluster-wide-repair.md#spread), 1.06.

Over 2,000 seeds the mixed clusters gave 1.35, and all settled. In seed 1485 a fake server's replicas exceeded its disk by 8%. That did not recur after the next changes to the
planner, which were made for other reasons, and [its cause](final-placement.md#faults-found) was found later.
