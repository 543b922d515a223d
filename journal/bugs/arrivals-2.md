# arrivals-2: the comparison of claims blocks the coordinators' leader for seconds

**Found by** a model [measuring the fixes of ownership recovery](../decisions/check-0.8-claims.md). It called the product's classes with generated inventories, and has not seen the effect on processes.

**How it shows.** Rolled-back coordinators compared all claims on their logic thread, up to four times a second while claims arrived. With 4,000 shards, 1.8 million chunks and a million past moves, one comparison took 0.2 to 1.7 s of CPU, and with five million up to 3.9 s.
The coordinators' failure timeout starts at 350 ms. Each new leader begins the comparisons again, and `recover --coordinators` needs a leader. That command's own comparison took 0.6 and 1.5 s.

**Cause.** `ClaimMonitor` is new with the fix of [orders-3](orders-3.md), and the hints that make both comparisons grow with that of [orders-1](orders-1.md).

**Fix.** Both run in the background, one at a time. A refusal is discarded if a request has confirmed the loss meanwhile.

**Test.** `SlowClaimComparisonTest`, whose two tests failed without the fix.

**Cost.** A suspension and a recovery each take up to one more tick.
