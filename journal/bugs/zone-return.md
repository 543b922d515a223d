# `health` passed only 52 s after a zone's return

**Traced, and not fixed.** No fault of the protocol was found, and the cause on the machines is inferred.

**Found by** a model testing the system's limits. 134 of 400 servers came back after 49 s without power. All listened after 10 s, and `health` passed after 52. That run did not keep the answers of `health`.

| Attempt, each with a step-down every 3 s | Until `health` passed |
|---|---|
| The simulator: a third of 60 servers, down for 54 s under writes | 0.5 s after the last start |
| The simulator: a third of 200 servers, down for 15 s during a rebalance | 0.6 s |
| 12 servers and 5 coordinators in three zones on 8 cores. One zone was down for 49 s, with the replicas and writes for each server of the full size, and a rebalance. | 12, 12 and 14 s |
| The same, with the zone's six processes confined to 2 cores | 43 s |

In the slow runs the returned replicas were unreachable, then recovering, and for most of the time lagging. A returning server used about 9 s of processor time until `health` passed: over a third on its logic thread, and about half in the JIT compilers.
On 2 cores the logic thread ran for 5.5 s, and waited for a core for 27. Its profile is flat, and applying entries is a quarter of it.

So the time follows from the processor that is left for a cold process, and `health` waits for the slowest of 134. At full size two servers started together on 3 cores, the network in user space took 39% of the cores, and some machines were half as fast as others. That is near the last row.

**Wrong guesses.** TCP's backoff on half-open connections, whose retransmission after 102 s fits the 49 and 52 s: every connection has a user timeout of 5 s. The return of the leaderships after 30 s of uptime: `health` stayed OK through it. The compilers' priority: it is already lowered.

**What would settle it.** A run at full size that keeps the problems of each failed check. Servers that are named as lagging confirm this cause.
