# The store's default memory budget

## Problem

All table reads are direct, so the block cache is the only cache. With a fixed default of 512 MiB, 2 GiB of rows were read half as fast as in dbdb1c3, which used the page cache.

## Decision

| Option | Why not |
|---|---|
| Read through the page cache again | Unlinking cached files [stalled whole machines](leveled-state-store.md#direct-reads), and memory would leave the budget. |
| Follow the free memory at start | The first node of a host would take it all, and each restart would change the budget. |
| Resolve every host name, to find the nodes of this machine | 400 lookups at each start. |
| **Half of the machine or cgroup, divided by the nodes with the same `host`** | Chosen. |

A cgroup for each node on a shared host is divided once too often, which errs on the safe side. The cgroup's limit comes from the JVM, and was not tried in a real cgroup.

## Figures

One server with 2 GiB of 1 KiB rows on tmpfs, under `redis-benchmark -t get -c 64 -P 16`. The versions took turns, twice, at a load average of 50 to 85 on 32 cores, so only the ratios mean anything.
Each cell has four consecutive runs of 600,000 reads, in thousands a second.

| Version | First turn | Second turn |
|---|---|---|
| dbdb1c3 | 37, 37, 39, 38 | 34, 36, 41, 42 |
| e40c0ae | 21, 22, 17, 20 | 19, 20, 19, 19 |
| Now | 27, 37, 35, 37 | 23, 36, 39, 38 |

The first run is still slower, because writing does not fill the block cache as it filled the page cache.

Resident memory outside the heap needed no change. With 5.7 GiB of rows it was the budget plus 136 MiB at 256 MiB, and below the budget at 1,024 MiB. A nearly empty server takes 130 MiB.
