# Why 41 moves stalled on 400 servers

In [the first run on 400 servers](where-the-time-goes.md), `StallMonitor` aborted moves 41 times. The nodes' logs and the recorded placements show this. **The wait itself was not found,** because no log names it.

| Observation | Count |
|---|---|
| The move had been frozen for 5 s | 41 of 41 |
| The abort fell into one of two periods of 48 and 20 s, in which the saturated coordinators went through terms 5 to 12 and 15 to 20 | 41 |
| One server, which was judged slow again and again, had a replica of the recipient | 26, and it led that shard in 16 |
| Most aborts with one server among the donor's replicas | 5 |
| Different recipients | 17 |
| Aborts in the second run, on da359b60, whose coordinators did not collapse | 0 |

So the recipients mattered and the donors did not. The moves were repeated because the balancer could choose the same recipients again: `RecipientHealth` avoids a shard with an absent or rebuilding member, but not one with a slow member or a recent abort.
A freeze's timeout also counts the waits for the coordinators, so their saturation probably used up much of it. Such a recipient [is now avoided](leader-at-scale.md#the-tail-of-a-rebalance) for 15 s, and the log names the missing receipt.
