# A reshard is planned when it begins, and its cutover is derived from counts

## Problem

A 25% reshard of 1.8 million chunks can need tens of thousands of copies, with 250 slots. It must commit although the leader changes
every 3 s and stops interrupt it, and its commit runs on the thread that answers stops.

## Decisions (reasoning)

- **The plan is computed when `BeginJob` is applied.** The entry holds only the command. The range is reserved from then on, so the
  plan cannot go stale. Each target gets one contiguous slice, so the commit also defragments the map.
- **A copy needs a slot only until it first catches up**, which is logged. If every new move took a slot, 40,000 copies would need 160
  rounds after each stop, and a job under frequent stops might never freeze.
- **The leader keeps no cutover state**, only the number of copies at each stage. If one is frozen and all have moves, it freezes the
  rest. If one is frozen and one has no move, it aborts the frozen ones. Those two rules cover a new leader that finds half a
  cutover, a timeout and a checksum mismatch. So only the job's first copy logs its frozen time.
- **A throttle has two parts.** The rate is divided among the copies in flight, and new moves wait until the bytes already copied are
  paid for, because a small copy ends before a rate can act on it. That debt is in the leader's memory, so each new term may start up
  to 16 moves early.
- **Overlap with a drain is rejected** in both directions. Otherwise a reshard's commit could empty a draining shard, and a drain would
  have two ways to end.

## The worst case, measured

The state machine alone, on a map in which every chunk had moved to a random one of 400 shards. The balancer leaves far fewer runs
(see [balancer.md](balancer.md)). The figures are thread CPU milliseconds, from one run each on a 32-core machine at a load average
of 50 to 70, so they are noisy. The first row includes JIT warm-up.

| Targets | Copies | Begin | Stop | Checkpoint | Commit, bitmaps changed run by run | Commit, bitmaps rebuilt over the span | Heap, MiB |
|---|---|---|---|---|---|---|---|
| 4 | 1,596 | 154 | 20 | 68 | 325 | 361 | 26 |
| 100 | 39,899 | 175 | 51 | 192 | 522 | 206 | 46 |
| 100 | 39,900 | 123 | 45 | 68 | 321 | 180 | 50 |
| 400 | 149,897 | 351 | 176 | 119 | 927 | 593 | 95 |

The guess was that the 900,000 bitmap updates were nearly all of the commit. They were a third to 60% of it in the warm rows, and the
cold row gained nothing. A profile of the rest shows the move indexes and the history pages, with no single large part. The history
packs 4,096 changes into a record, which makes 110 writes out of 450,000.

Without a job that map takes 22 MiB of heap, 27 ms to checkpoint with every page dirty, and 65 ms to restore.

While such a job exists, each checkpoint rewrites all of its ranges. Storing them once, at the beginning, is the next step if maps
this fragmented turn out to be real.
