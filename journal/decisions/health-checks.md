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
