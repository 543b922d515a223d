# Count usable replicas, and probe by writing

## Problem

`status` counted live processes. While a replica was being rebuilt it showed one spare replica, and stopping one more server ended
all writes. It told operators to start servers that were running, and to trust disks that were empty.

## Who knows

Only a group's leader knows whether a member acknowledges entries. Its view travels in the process's heartbeat instead of the shard's
report: heartbeats come twice as often, and the coordinators send them too, so one path serves every group. A new leader's first report
precedes its next heartbeat. For that moment the coordinator presumes a quorum, which the report proves, and no spare.

## Options for `can-restart`

| Evidence | Misses |
|---|---|
| The latest heartbeats | A peer that lost power up to 3 s ago, such as the node that the script has just restarted. |
| Heartbeats that were sent after the request | The same, for the 1 s that its leader needs to suspect it. |
| A ReadIndex round that every member answers | A disk that hangs in an idle group, because that round touches no disk. |
| An empty entry that every member makes durable | Only what fails after the answer. |

The last is built, and the others were rejected by reasoning. Its acknowledgement carries the member's incarnation and whether its
recovery is complete. It costs one entry for each group, so checks share rounds and at most four begin in a second.

A restarted replica needs answers from a majority that excludes itself. That is the same count that keeps the group writing while it is
down, so one test covers both. The trap is a membership change. With voters A, B and a dead C, restarting the learner D looks
harmless. But if D is promoted just before it dies, the group has two of four, and D can never recover without C. So the count must hold for
the present voters, for them with the node promoted, for their union with the target, and for the target.

The check takes no lease. Two scripts can each be told yes for different nodes, and a repair can begin after the answer.

## Remedies

A waiting replica now says which members are silent and which run on empty disks. It learns the latter from their recovery requests,
because an empty replica knows no members and sends no heartbeats. `--trust-disks` is named only if the group has no leader, a quorum of
its voters runs, one of those has a log, and every awaited node is down or empty.

## Evidence

`RollingRestartTest` kills a random node as soon as the check passes, requires writes to every key and a stop while it is down, restarts
it with a delay and a stalled disk, and goes on without waiting. Half of the seeds remove a server meanwhile. 300 seeds of 14 restarts
passed. `StatusTruthTest` has one case for each state and remedy, and runs `--trust-disks` wherever it is advised.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/monitoring.md) has the outline.

### Usable replicas

`status`, `shard list`, the metrics and the web page count a replica only if it is a voter that can acknowledge a write. Its
group's leader reports that twice a second, and a report expires after 2 s. A shard without a reporting leader has no usable replica.

| A replica is not usable while it | That is |
|---|---|
| is unreachable | Its leader does not hear it. |
| is recovering | It has started, and has not yet [caught up with its peers](../../docs/internals/recovery.md#recovery-from-an-old-or-empty-disk). |
| is receiving a snapshot | It is being [rebuilt](../../docs/internals/consensus.md#snapshots). The reason, the progress and what limits it follow in parentheses. |
| lags behind | It trails the commit by more than about half a second. |
| has a [nearly full](../../docs/operating/disk-space.md) disk, or a hung disk | A disk is hung when a sync, or the read of a row, takes 2 s, or a flush of the state store 10 s. A leader whose store takes no write for 3 s hands over to a replica that has applied more. |
| is shutting down | It has received SIGTERM. |

A voter that receives a snapshot still acknowledges writes once its log is current. It then completes a quorum beside a usable replica, but is never a spare. Nor is a new replica until it has been [compared](../../docs/operating/scrub.md#new-replicas).
A group is **unavailable** without such a quorum, has **no spare** with exactly a quorum, and is **degraded** if it
has a spare and also an unusable replica, other than one that a replica move is adding. Problems are listed in that order. A group also has no spare if its followers could not elect a leader, because a link between them is cut. A cluster with an unavailable shard is never `balanced`.

### Checks for scripts

| Command | Route | Passes only if |
|---|---|---|
| `health` | `GET /v1/health` | Every shard serves and has a usable spare replica, and so does a group of three or more coordinators. |
| `health --strict` | `GET /v1/health?strict=true` | Also, no node is down, and every group would keep its quorum without any one zone. Nodes without a zone form none. A replica move within a zone can fail it for a moment, while both replicas vote. |
| `node can-restart NAME [--wait]` | `GET /v1/nodes/{name}/can-restart` | Every group keeps a usable quorum without that node, also in each membership that a change in progress leads through. A usable node must also have links to such a quorum, which it needs to recover. |
| `node can-restart --zone Z`, `--host H` | `GET /v1/can-restart?zone=Z`, `?host=H` | The same without all coordinators and servers of that zone or host at once. |

A command exits 0 or 3, and says why; coordinators that do not answer also mean 3. A route answers 200 or 409, or 503 without the
coordinators. `--wait` repeats the check until it passes, or until `--timeout` if that is given.

The checks use no earlier report of a replica. After the request arrives, every group's leader appends an empty entry, and a replica is usable only
if it makes that entry durable within 1 s. Concurrent checks share such a round, and at most four rounds begin in a second. A check takes
up to 4 s if a group has no leader. It reserves nothing, so let only one script restart nodes at a time.
Links between followers are judged by their heartbeats. So `can-restart` first waits 1.2 s, in which the failure timeout reveals any earlier cut of a link with a round trip of up to about 100 ms.
`health` does not wait, and sees a cut after about a second.

`health` and `status` also print **warnings**, which change no exit code: shards without a quorum and their remedy, a [deferred repair](../../docs/concepts/placement.md#outages-of-many-servers),
and shards without [commit witnesses](../../docs/internals/recovery.md#commit-witnesses). In a cluster of fewer than five servers the last is a permanent note. `health` adds what would fail `--strict`.

### Load balancers

Have the load balancer of the RESP ports check `GET /ready` on each server's HTTP port, which needs no token. Do not use `PING` or `GET /health`: they show only that the process runs.

| `/ready` answers 503, with the reason in `status`, if the server | After |
|---|---|
| Is not [verified](../../docs/concepts/histories.md#verification), or was given up with `recover --lost-nodes` | At once |
| Reaches none of the servers that share its shards | About 5 s |
| Hears neither a coordinator leader nor the leaders of most of its own shards | 4 s |

So the loss of the coordinators alone takes no router with replicas out of service. A coordinator is ready while it hears a leader.
