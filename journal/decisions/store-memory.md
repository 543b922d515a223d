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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/internals/storage.md) has the outline.

### Memory

The store has one budget, whatever the data size. By default a node's *share* is the machine's memory, or the lowest limit of its cgroup and that group's parents, divided by the nodes that
have its `host` in the cluster file. All loopback addresses count as one host. The budget is half of the share. If that leaves less than the heap limit
plus 1 GiB, it shrinks, down to a quarter of the share or 64 MiB. A coordinator takes at most 512 MiB.

| Share | 1 GiB | 4 GiB | 16 GiB |
|---|---|---|---|
| A server's default budget | 256 MiB | 1 GiB | 8 GiB |

`storage_memory_mib` in a node's entry of the cluster file overrides this, from the next start. Set it, or a cgroup limit, if the machine also runs other
programs, or nodes under other host names. The caches fill only as rows are read.

| Part | Share of the budget |
|---|---|
| Batches that wait to be written, on the heap | 1/16, at most 64 MiB |
| Keys written within the ranges of [long readers](../../docs/operating/disk-space.md#long-readers), on the heap | Half of that |
| Two memtables | 1/4, at most 256 MiB |
| Open table files, at 8 KiB each | 1/32, at most 16,384 files and a quarter of the descriptor limit. Further files are opened on demand. |
| Cache of single rows that were read, up to 32 KiB each, outside the heap | 1/8, at most a quarter of the heap limit |
| Cache of blocks, indexes and filters | The rest |

The process also needs its Java heap, 130 to 200 MiB for the JVM itself, and its network queues ([Sizing](../../docs/operating/deployment.md#sizing)).
