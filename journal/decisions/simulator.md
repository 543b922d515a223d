# Simulator design

Problem: a campaign of 100,000 seeds must fit in about 10 minutes on 32 cores, and still reach the rare windows.

| Decision | Alternative | Why |
|---|---|---|
| Invariants run when the first replica applies an entry; later replicas must equal it. | Scan all nodes after every event. | Replicated state changes at no other step. The checks took 7% of the profile. The scan was not built. |
| The fake state store is a persistent tree (PCollections). | Copy a `TreeMap` at each checkpoint, snapshot and old disk. | These become one reference. Writes took 2.5% of the profile. The copy was not built. |
| Every message is encoded and decoded. | Pass objects. | It tests the codec and feeds the trace hash. Decoding is the largest item of a flat profile, at 16%. |
| Each seed enables a random subset of faults and commands, and often one dominant kind. | Everything in every seed. | Reasoning: constant disruption lets no move reach its cutover. A seed commits 39 moves on average. |
| Permanent faults begin after all replicas have recovered. | Leave faults in place without a gap. | A restarted replica needs a majority of its peers, so that would test more than is promised. |

A seed has about 37,000 events and 11 simulated seconds, and cost 0.10 to 0.12 CPU-seconds in runs of 8,000 and 12,000.
Before commit 97ac9de, 12 threads of a busy 32-core machine ran 3.4 million events a second.

## What reached the rare windows

- The two stall probes were hit by 1 and 2 of the first 2,000 seeds. A 15 s outage of copy traffic as an ordinary fault
  did not help (1 and 2 again); the guess was that runs ended first or stops aborted the moves. As a phase of its own
  without operators, in 4% of the seeds, it gave 6 and 17 of 1,000.
- Line coverage of 5,000 seeds was 97% (7,373 of 7,584 lines of raft, coordinator, shard and client). Besides input
  validation and overload limits, it lacked the checksum mismatch and cleanup by range, so damaged copy batches and
  40 KB values were added. Overload limits remain outside the simulation.
- The first 4,000 seeds found one bug. The four halts appeared in larger campaigns, after planned restarts, tenfold
  longer faults and more checks of the final state were added. Three of them involve node changes, so these now dominate
  in a sixth of the seeds.
