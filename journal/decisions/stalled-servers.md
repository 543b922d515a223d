# Servers that send heartbeats and do nothing else

## Problem

In 0.4.0 a server with a hung disk, or one that received nothing, counted as alive. It was never repaired, was chosen for new replicas, and blocked those moves for ever. The simulator excused any
change with a faulty target, and all work that waited behind one.

## Options

| Option | Verdict |
|---|---|
| Stop sending heartbeats | `status` could no longer tell a hung disk from a dead process. |
| Judge by the reports of the shards' leaders | 0.4.0 did, for one case. A server without replicas has no such report, and one bad leader could accuse all its peers. |
| A timeout for each replica move | A rebuild takes hours, and the next plan would choose the same server. |
| **The heartbeat says `stalled`, which counts as silence** | Chosen. The repair timeout, maintenance and removal apply unchanged, and the planner's special case is deleted. |

A server is stalled when a sync or read has taken 2 s, a flush 10 s, or no coordinator was heard for 4 s. Flushes count because a server without replicas writes nothing else.
A completely full disk counts too: it acknowledges nothing, and cannot log the deletes that would free it. Silence is counted only while some server works, so a coordinator that nobody hears condemns none.

The simulator now excuses a replica change only if no usable server is left for it.

A server that [reaches no other server](../bugs/partition-1.md) counts too. **Not covered:** an idle server's hung disk shows only at its next write.
