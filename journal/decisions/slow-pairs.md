# Why `dense` moved 30 or 110 MiB/s

**Problem.** The same build moved between 50 and 141 MiB/s into each recipient of `dense`. [The pacer's entry](pacer.md) has the method and its notation.
Probes beside the servers timed a ping to a replica's peer, a ping to the load machine, a sync and a wake-up. While rows moved, only the first grew by more than 2 ms.

## Three causes

| Cause | Evidence | Change | Before | After |
|---|---|---|---|---|
| Late log syncs cut a donor's read rate, and each cut started from the last | Rates of 17 to 50 on disks that manage 2,000 | Reads and writes follow their own delays. A cut starts from the best second of the last 30. | 59 | 77, with a link target of 2.5 ms instead of 5 |
| Some pairs of machines carry only 20 to 40 MiB/s, and the chain passes through them | Relays of one machine took 4 to 17 s a file, and its fetches from donors 0.5 s | A file that waits for a busy source goes to another | 39 | 107, with a link target of 3.5 ms instead of 2.5 |
| A slow recipient came to hold all of a donor's files | The fast replicas fell from 100 to 45, the slow ones' rate | The recipient with the fewest files goes first | 107 | 107: no recipient was slow any more |

## A wrong guess: other tenants' traffic

The slow pair's round trip was 13 ms with only 200 KiB in flight, against a shortest of 3. That looked like a queue of other tenants' packets, which no smaller window would shorten.
So the window alternated by 25% with the wall clock, and the two delays were extrapolated to a window of 0 (the commit "Export from followers, and tell cross traffic from a window's own queue").

It gained nothing: 96 against 94, and 93 against 98. On capped links it gave 24 @ 69, where a plain larger target gave 24 @ 58. In the model the window's control resonated with the alternation.
A fixed window of 1.5 MiB then showed the mistake: the ping to that peer rose from 3 to 34 ms, and the ping to any other machine did not. The queue was ours, and the window was right.

## The link's target

| Variant, in sweeps | Links of 150 MiB/s | Capped at 300 Mbit/s |
|---|---|---|
| Paused | 0 @ 21 | 0 @ 24 |
| 5 ms, plus twice the timers' lateness | 127 @ 32 | |
| 5 ms | | 24 @ 58 |
| 2 to 2.5 ms | 95 @ 19 | 18 @ 40 |
| 3.5 ms, with the change of sources (paused: 27) | | 25 @ 37 |
| The same, with requests spread over the smoothed round trip | | 25 @ 39 |
| The same, with a rate in place of the window | | 25 @ 46 |
| No chain: every replica fetches from the donor | 125 @ 38 at 5 ms; 118 @ 27 at 2 ms | 26 @ 66 at 5 ms |

The target is 3.5 ms, 70% of the budget. Timers are 1 to 2 ms late on a free processor too, which had doubled the queue, so the first 3 ms no longer count.
The chain stays, because without it a drain's one donor sends everything three times. A fixed queue depth of 3 gave 101, no gain.

A window that had grown on a fast link made writes take 1 s when the link was then capped. It now starts again after a pause of 5 s.

## What remains

- Comparing sources by their backlog in time, instead of their count of files, gave 118 and 129, from 107 and 101.
- **The default misses the latency bound**, at 1.9 to 2.3 times. A budget of 2.5 ms met both targets in its one run: 132 at 1.4 times. Halving the link's share would do the same,
  but a sweep on capped links then gave 22, below their target. The default was left, because one run is too little.
- Disks capped at 60 gave 34 at 1.15 times. The devices wrote 1.38 bytes for each, so they were about 77% busy. A run of an earlier build gave 47, of which a sixth was staged before.
- A rebalance can begin with copies that an earlier run kept. The figures in the manual are from runs that restored the imbalance themselves.

## Changes that were not timed alone

- A window keeps what its link recently carried within the target. As an added term that gave 85 against 72 in a noisy sweep; the present floor was not swept.
- Batches of changed rows follow the budget instead of a fixed 400 ms. They were a suspect for the slow writes on a newly capped link, which no run confirmed.
- A saturated disk keeps 85% of its throughput instead of 80%.
- No seeded run made a fetch leave a busy source, and a missed probe fails a campaign, so that probe was removed. A unit test covers the path.
