# Large clusters: deltas and batches

## Problem

With ten shards for each of 1,000 servers, a topology has about 600 kB. Each change sent it whole to every server, so placement could change only every 10 s. Each shard sent its own report
to each coordinator every second, and got its own health probe. `simulate --scale` was written to measure this. [The manual](../measurements/scaling.md#in-the-simulator) has its present figures.

## Changes

Each figure is of one run on an overloaded machine, so the counts are reliable and the CPU times are rough. The old code was measured with 200 servers, because with 1,000 the run was ended after
275 CPU-seconds, before the cluster had formed.

| Change | Before, 200 servers | After, 200 servers | After, 1,000 servers |
|---|---|---|---|
| Deltas: kB sent for the change of one node | 14,278 | 30 | 170 |
| The same: simulated ms until all have it | 142 | 22 | 243 |
| Batched reports: messages a second at an idle coordinator | 3,445 | 1,182 | 5,465 |
| Batched probes: messages during a health check | 4,824 | 481 | 2,474 |
| Least interval between placement changes, ms, computed | 410 | 200 | 1,000 |

- **Deltas** name their base by version and leadership id, because a version repeats after a rollback. The coordinator applies each delta that it computes, and discards it unless the result is equal, so a
  future field cannot be lost. It sends the chain since the server's last heartbeat, which tolerates loss and needs no acknowledgement. The server then checks the result as it does a whole topology.
- **Reports** are batched only if nothing but their interval made them due. Collecting them for the next heartbeat was rejected: a later report would overtake them, and their chunk sizes would be dropped.
- **Raft's heartbeats** were already shared by each pair of servers. Their cost follows the distinct peers of a server, which placement decides.

## What the large run found

- **A stop with cleanup deposed one leader after another.** The term rose from 2 to 8 in 3.5 s without a fault. `collectUnacknowledged` sent all waiting directives in one turn, which is 650 ms for a new
  leader of 10,000 shards, and the retried stop did the same to the next. It now names the sequence numbers that those directives will have. The run then had no such election.
- During formation a server got each version whole until its heartbeat showed one: 544 for 200 servers. It now gets deltas after the first: 1,000 for 1,000 servers.
- While a replica was rebuilt, each server scanned all shards four times a second for its own. It now does so once for each topology.

## Slower stops beside 400 processes

Both builds ran once, in turn, on one machine of 32 cores, with a load average of 580.

| Build | Start | First stop | Earlier first stops, on other machines |
|---|---|---|---|
| a5406dcd | 150 s | 0.99 s | 0.16 to 0.25 s |
| This change | 109 s | 1.75 s | 0.92 to 1.06 s (1440db5e) |

So the build without node verification also takes a second, and most of the [factor of five](cost-of-explicit-history.md#slower-stops-beside-400-server-processes) is between machines or runs. A request that one
process answers alone took 40 to 60 ms there. One sample cannot tell whether the remaining difference is real, or comes from a stop 41 s earlier in the JVMs' warm-up. Repeated stops were planned, but a wrong request in the script ended both runs.

## Left as it is

- Ticks still visit all shards. An idle coordinator uses about 15% of a core with 10,000 shards. `status`, the balancer's search and `placeShard` are the largest single steps.
- Each server stores each topology whole, and each new leader sends each shard a directive of its own.
- A router has at most one connection for each server and lane. Fewer would need a second hop.
- A shard keeps 4,096 sessions and 131,072 records. That exceeds 1,000 routers with up to four sessions each.
- TLS handshakes have no limit of their own on a coordinator's thread.
