# A takeover costs what is in flight

## Problem

[At full size](../measurements/full-size-0.7.0.md) the commits in the 500 ms after a step-down were 28% of the steady rate, and 14% after `kill -9`, although an election takes 12 to 50 ms.
The guess was that each term sends a list to all 4,000 shards.

## Method

`shardfence bench` ran 3 coordinators, 4 servers, 4,000 shards and 1.8 million chunks on a quarter of them, with 2,000 writes a second and a fault every 3 s. All shared 8 cores and a disk of a machine with a load average above 100,
and used about 7 of those cores. Every run passed its checks. A throwaway patch logged each stage of a move, list, search, plan and tick of the leader with the monotonic time, and sampled its stack.

The **share** is the commits proposed in the 500 ms after the old leader's last event, over their rate from 1.5 s on. With 4 servers `QueueLimit` leaves most slots empty. So the *wide* runs patched its first limit to 400 MiB in both builds, which fills the slots as 400 servers would.

## What the trace showed

The guess was half of it.

| Cause | Measured | Change |
|---|---|---|
| Every shard got a list, and the balancer used only shards that had logged it. | 4,000 lists, over 0.25 to 1 s | A directive has a digest of the settings, which the shard reports. A shard whose report is current gets no list, and counts as responsive. 50 to 160 lists remain in the first 250 ms, against 60 to 100 in a steady one. |
| The balancer opened nothing before the term's first plan of the placement, from which it takes the shards' weights. | The first move opened after 110 to 570 ms. | The leader's heartbeat passes the shares to the followers. The first move opens after 15 to 190 ms. |
| A freeze or a receipt's list queued behind the idle shards' lists. That remains possible when a setting changes, as at each backup. | By reading | Shards without a copy have the last queue. |
| The first turn scanned all shards five times, before any list left or any stop ran. | 22% of a cold leader's first 200 ms. The turn took 17 to 62 ms in a restarted process. | The check of the reports runs in slices of 256 shards, and two scans run only when their result matters. 5 to 29 ms remain. |

## Why an idle shard needs no new fence

A list could always be delayed for ever, so no safety rule relied on a shard having this term: every list derives from committed state, and a commit needs two receipts of its own term. A move's shards get a list, and so a new fence, as before.
What the first list did provide is that an outdated list gets replaced. `takeover.pml` (135,489 states) checks that for outdated reports and delayed lists of deposed leaders. Its two races are the designs that fail: deciding once at the takeover, and not comparing the settings.

- A follower's report is up to a second old, and may precede a move that was frozen and then aborted. So each replica remembers when a copy of each shard was last cancelled.
- `--wait-cleanup`, `recover --coordinators` and a running load still send every shard a list of this term.
- An idle shard sends its event reports to the sender of its fence, which may no longer lead. So a report with a doubt goes to all coordinators.
- Its decision grows old, and each report would read the store, so `DecisionHistory` caches those.

| Option | Why not |
|---|---|
| Spread the first lists over seconds | It still costs 1,300 shard entries a second under a fault every 3 s, and a backup would wait longer for its row version. |
| Compare the time of the shard's last list with that of the last change | After a rollback, a lost list can have a later time and other content. |
| Log the shares as a driver record | Up to 32 KB in every checkpoint, for a hint that the next plan replaces within half a second. |

**Cost.** A directive and a report grow by 10 bytes, and the leader's heartbeat by 8 bytes a shard if the weights differ. An idle shard whose disk hangs is no longer found by a term's first list, so it can get moves for 2.5 s once, as it always could within a term. Each of those held its chunk for 10 s, which [made one drain take 34 s](../bugs/takeover-1.md) instead of 1.
Fewer shards hold the newest decision, so the evidence of a rollback rests on the witness shards and the shards of moves, as within a term. Below cluster version 9 every shard still gets a list.

## Result

Each cell is one run with 2 to 7 faults of its kind. The last two pairs ran alternately on the same cores; the others ran on either of two sets, whose speed varied by up to a factor of 2.

| Pair | Share after a step-down, before; after | After `kill -9` | Write p99 under step-downs, ms | Under `kill -9` |
|---|---|---|---|---|
| da505b46 and the first three changes | 28%; 80% | 9%; 67% | 104; 83 | 296; 103 |
| Wide: 8c285cba and all four | 41%; 81% | 12%; 55% | 111; 98 | 189; 310 |
| The same | 18%; 63% | 15%; 63% | 301; 159 | 315; 221 |
| The same | 23%; 79% | 0%; 77% | 200; 145 | 713; 242 |

The first three changes were not timed apart: each of the first two alone leaves the other's wait. The fourth showed no gain in the share beyond the noise; a wide run without it had 88% and 64%.

**No gain in the time to safe was shown.** Under step-downs the median and the slowest of about 20 stops were 23 and 94 ms before and 31 and 125 after in the first pair, and 28 and 75 against 38 and 77 in the second. Those runs were on different cores, where the median write differed likewise.

## What the fixes since 0.7.0 cost a stop and a freeze

100 shards on 4 servers, 10,000 writes a second, alternately on the same 8 cores. A freeze is timed from the leader's decision until it has both receipts.

| Median, ms | 8c285cba | Now |
|---|---|---|
| Time to safe, calm, of 30 stops | 38; 31; 38 | 35; 32; 39 |
| Under `kill -9`, of 9 stops | 80; 59; 92 | 62; 61; 143 |
| Freeze | 18; 16; 17 | 18; 17; 21 |
| Write, calm | 10; 8; 11 | 9; 9; 13 |

The differences follow those of the writes. By reading, the freeze's confirmation runs beside the Prepare, and the entry after a stop and the timers are logged at a later tick, so none is a step of a stop. Nothing was changed.

## What stands in the way

- A calm stop takes three to four times the median write here: its commit, the witness shards or the drain's slowest shard, the entry that closes the drain, and the request's own queues ([drain-trace.md](drain-trace.md)). Only faster commits shorten it.
- After `kill -9`, 36 to 150 ms pass until the next leader starts, which is 7 to 30% of the 500 ms. Its loop is then fully busy for 200 ms, mostly with the first searches, the disks' measurement and the placement's snapshot in cold code.
- A move holds its slot for more than five commits. In a wide run the medians were 61 ms of copying, 21 until both receipts and 3 for the commit, with a median write of 12. A burst of 50 moves advances together and waits for its slowest step. By reading, its rows also pass the donor's
  window of 64 KiB and its share of the event loop, which protect users' latency. Free slots were only 20 to 40 of 250.
- Wrong guess: that the search's slice of 1 ms leaves slots empty. With 4 ms a search opened no more moves, so it was not kept.
- In the steady state no part of the leader dominates: of its busy samples, queries had 17%, searches 17%, writing to sockets 15%, reading and handling messages 18%, and Raft with applying 11%. The 67% of the full-size run was not reproduced.
- Under a silent leader, chunks that were frozen stay so for the failure timeout. Only a timer could end that, which is the race `unfreeze-on-timeout`.

## Tests

`TakeoverTest` counts the shards that get a list. Five of its cases were seen to fail with their rule removed. The seeds of `simulate` have only witness shards, so 800 seeds also ran on a patched build with one witness shard and 4 to 7 shards.
One failed, seed 399, which also fails on da505b46, during the bootstrap.
