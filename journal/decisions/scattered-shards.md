# Scattered shards

## Problem

Ties went to the first server, so all shards of a server had the same two peers, and those two were the only sources of its repair.

## Options

A repair is at most as fast as the links of its sources, and of its recipients. There is one recipient for each lost replica. The last column is that bound for links of 150 MiB/s. It is computed, not measured.

| Servers, shards | Peers of a server, scattered (mean, least) | Recipients | Bound in MiB/s: unscattered, scattered |
|---|---|---|---|
| 12, 12 | Not scattered | 3 | 300, 450 |
| 12, 36 in three zones | 8, 8 | 3 within the zone | 300, 450 |
| 399, 1,197 in three zones | 13.9, 7 | 9 | 300, 1,350 |
| 399, 3,990 in three zones | 54.4, 29 | 30 | 300, 4,500 |

With one shard for each server, no placement reaches the target of 600 MiB/s, and a larger cluster does not help. That shape needs more shards, which `shard add` gives it.

Scattering has a cost. Two simultaneous failures halt a shard only if the servers are peers, so more peers make that likelier, though fewer rows are affected. With three replicas a server it would triple
the pairs for at most one more source in use. So a server's first three replicas are placed as before, and further ones go to the servers that share the fewest shards. That also keeps the layouts of the `dense` workloads comparable between versions.

Existing clusters are not scattered afterwards, since that would copy most of their rows.

Scattering also [costs packets](peak-writes.md), so at most one replica for every two servers of the cluster is scattered on each server.

## Measured

The target of 600 MiB/s is missed; [placement](../measurements/releases.md#copysets-of-a-development-build-of-070) has the runs. With 36 shards the nine rebuilds together reached 190 MiB/s, and the last three then took half of the time, at 15 MiB/s each.
Without writes or a latency budget the peak was 284 MiB/s. The limiting resource was not established. 0.4.0 rebuilt 2.3 GiB at 130 MiB/s in a similar run, when the same links measured 155 MiB/s instead of 109,
and took 95 s instead of 59 on the unequal disks.

With 12 shards, an exchange for evenness ran beside the repair and copied two more replicas. The rate cannot grow with the cluster, because the number of recipients is that of the lost replicas.

Since 0.7.0, clusters of more than 20 servers scatter [groups of shards](copysets.md).
