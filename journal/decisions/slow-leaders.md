# A slow server gives up leadership

## Problem

One server with 100 ms of delay or 10% loss kept leading. The cluster's write p99 went from 13 ms to between 130 and 350, and `status` called everything usable.

## Design

A follower cannot tell a slow leader from its own slow link, and the coordinator sees only its own links. So each process judges itself: it is slow if its **best** link, or its fastest sync, is at least 30 ms
and well above what its peers publish, for 4 of 7 seconds. It then hands over, which needs no timeout and can lose no write. It still votes and campaigns, so a wrong verdict costs one handover.

The existing round trip is a minimum, and so blind to loss. The sample here is each second's longest round trip, from either end.

## What was tried

Real runs had three servers, with nftables dropping 10% of the leader's outgoing packets, on a busy machine.

| Version | Result |
|---|---|
| Each second's best link, 5 of 7 seconds | Simulated loss was not found in 10 s: both links must lose a heartbeat in the same second. |
| Each link by itself, 4 of 7, less twice the typical pause of the own event loop | A false handover in the ten-minute test with process pauses. One pause raises up to three samples. |
| Less the longest gap between ticks | Found nothing. A server ticks every 75 ms, and that was subtracted too. Also one false handover in 5 simulated hours of a lossy WAN, probably because a silent second erased a link's history. |
| Pauses net of the tick, histories kept, and probes on each tick while all links look slow, since 7 heartbeats a second meet the loss in only half of the seconds | Real loss: 11 s, 12 s, and not within 16 s |
| Less the second longest pause | 9, 17 and 17 s. Pauses were the wrong guess. |
| **Peers publish the least threshold of all links** | 7, 8, 9 and 10 s. They had used the link with the best median, which was often the lossy one, and that switched the probes off. |

After the handover each second's slowest write fell from 120-760 ms to 6-24 ms. Syncs of 100 ms were found in 5 s. In 30 simulated runs of ten minutes for each condition of `FailureDetectionScenario`
(quiet, busy, overloaded, lossy WAN), no process judged itself slow.

## On separate machines

Twelve servers ran 0.4.0, and eight probes wrote through healthy routers. With 10% loss on one server, no write took over 60 ms from 9 s after its start, among 71,720. With 100 ms of delay on a second one that took 6 s.
Clients of the slow server's own router stay slow.

Probes began only once every link had lost a heartbeat, and 1 of 200 simulated runs took over 10 s. They now begin at half of the links: the longest of 200 took 9.5 s, and 4 instead of 18 took over 8 s.

## A server that is slow because it leads

Among 400 one-core servers, one lost a quarter of its core to its host. It judged itself slow, handed over, looked normal for the 30 s that recovery then took, and got its shards back.
That happened six times in nine minutes, with relapses 14 to 97 s after the recovery, and the run's slowest writes, of 18 s, were to its shards.

A relapse within 2 minutes now multiplies the delay by 4, up to 8 minutes. A threshold for recovery below that for slowness would not help a server that is normal without load: another one had round trips of 8 to 10 ms then.
The cost is that `status` can name a server as slow for 8 minutes after its fault has ended. This was tested in the simulator only.

## Not covered

Reads that are slow but below 2 s, a slow processor, a group of two, and loss of a few percent.
