# Load shedding

## Problem

At twice the sustainable write rate, throughput halved. A router had up to 65,536 operations in flight, but a server accepts 32,768 from all routers
together, and a refused operation is retried three times. One server counted 1.44 million refusals and 0.79 million successes. The sweep
over the pending operations took another 11% of its event loop.

A router now [slows its clients](backpressure.md) before these limits are reached.

## Options

| Option, compared by reasoning | Why not |
|---|---|
| A lower limit on pending operations | A burst from the Java client, or a deep pipeline, would get errors although the cluster can serve it. |
| One window for each router | A shard without a quorum would fill it and block the others. |
| Stop reading from the connections | It costs no CPU, but the backlog of an open-loop sender grows without bound. |
| **Chosen:** a window of first attempts for each server, with a queue before it | It limits one client to 2,048 operations a round trip at each server. |

## Figures

The load generator of the `overload` scenario on three TLS servers, without the scenario's other workloads, for 8 to 12 s. The machine was shared,
and the write path became faster between the rows, so compare the ratios.

| Version | Sustainable, thousands a second | Throughput at twice that, as a share of it |
|---|---|---|
| Before | 79 | 0.53 |
| Windows, shedding once the oldest queued operation has waited 1 s | 97 | 0.82 |
| And a limit of 50 ms once shedding has begun | 107 | 0.69 |
| And error replies without a regular expression, which was 7% of the event loop | 210, 177, 151, 151, 145 | 0.59, 1.0, 0.71, 0.66, 0.63 |
| The same without windows, alternating with the last three | 149, 135, 168 | 0.37, 0.40, 0.34 |
| **Final:** a queue of 2,048 instead of 50 ms | 162, 165 | 0.66, 0.68 |

The generator sends in bursts, and a limit by age refuses a whole burst and then lets the server idle. Limiting the length cures that in a scripted
test, but gained nothing here. The event loop is saturated: a third of it decrypts, parses and answers commands, and two of three are refused. Only
moving the router off that thread, or not reading, would remove that cost.

The whole scenario, run once on the final version, acknowledged 119,000 writes a second under overload, as many as it found sustainable. It
measures the sustainable rate first, on a younger cluster, which flatters the ratio.

## A nearly full disk

Such a leader refused writes that its followers could serve. The heartbeat's `declines_leadership` looked reusable, but such a node does not
campaign and is no target of a handover. Replicas hold the same rows, so their disks fill together, and the group would have lost its reads. A separate
flag only ranks the node last.
