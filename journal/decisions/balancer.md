# The balancer moves runs of adjacent chunks, in bursts, against load intervals

## Problem

The balancer must never oscillate, although it decides on reports that lag by up to 250 moves. It must sustain 5,000 small moves a
second, where the cost is the shards' log entries, not the bytes. And the map that it leaves decides what everything else costs:
route pages, a shard's ownership table and a reshard's range lists all grow with the number of runs.

## No oscillation (reasoning)

A move whose load is at most half the difference between two shards lowers the sum of squared loads, so no sequence of them returns
to an earlier map. That needs the true difference, and two things hide it:

- The size of a chunk is known only as an upper bound. Adding the bound to the recipient's single projected load could lift it above
  the mean, and it would then give away chunks that it needs back.
- A copy in flight may abort. If a running reshard counted as done, the balancer would compensate for it, and an abort would not leave
  the map as it was.

So load is an interval. A donor is judged by its load less everything that may leave, and a recipient by its load plus everything that
may arrive. A shard takes part only after a report under the leader's own term, since a follower's copy can be a second old.

A donor must be above the mean and a recipient below it, so that a chunk moves once. A donor with nothing movable (one huge chunk, or
chunks pinned by a rule) leaves the mean for that round; otherwise all other shards would lie below the mean and stay uneven.

## Measurements

Three real coordinators with the tests' fake shards in simulated time, one seed, one change at a time: 40,000 empty chunks from 10 of
40 shards. A perfect result takes 30,000 moves. Every variant ended with 996 to 1,007 chunks a shard. A list is a shard log entry.

| Variant | Moves | Lists per move | Runs in the final map |
|---|---|---|---|
| Chosen: adjacent chunks, bursts of 16 to one recipient, lazy lists after a close | 29,963 | 0.31 | 268 |
| Always a random chunk of the heaviest donor | 29,954 | 0.49 | 36,658 |
| The lightest recipient for every move (bursts of 1) | 29,936 | 0.71 | 2,079 |
| Bursts of 64 | 29,969 | 0.18 | 1,144 |
| A list at once after each close | 29,961 | 0.42 | 273 |
| Refill at every free slot, not at a sixteenth of them | 29,957 | 0.31 | 256 |

- Bursts of 64 save lists but put 250 moves on four pairs of shards. They also made more runs, which was not expected; the likely
  cause is that the donor reaches its limit of 64 moves, so the recipient starts a new run elsewhere.
- Waiting for a sixteenth of the slots gained nothing here, where the fake shards answer in lockstep. It stays because a round scans
  all shards, and real replies arrive one by one. That benefit is not measured.
- A burst also ends at 4 MiB, so large chunks spread over many servers.

On real processes (3 coordinators, 3 servers, 400 shards, 1.8 million chunks, no writes; one run of 12 s phases on a shared 32-core
machine whose load average rose from 43 to 74):

| Phase | Moves per second | Coordinators' CPU cores |
|---|---|---|
| Warm-up | 5,164 | 3.27 |
| No faults | 7,886 | 1.46 |
| A step-down every 3 s | 6,557 | 2.69 |

That ratio, 0.83, misses the target of 0.9. The other two coordinators led for the first time in that phase, and the CPU figure
suggests that they were still compiling the leader's code; this was not verified. Afterwards the map had 1,305 runs after 257,000
ownership changes, a 25% reshard committed in 647 ms, and a coordinator's live heap was 14 MiB.

## Known limit

The rule is conservative by the fixed cost. Shards with 24 MiB and 8 MiB in 8 MiB chunks stay as they are, because 8 MiB plus 64 KiB
exceeds half the difference, although the move would even them out.
