# A drain of tiny chunks starved under stops and step-downs

**Symptom.** With 200,000 chunks on an overloaded machine, a drain [moved 4 chunks a second](../decisions/check-0.7-exports.md), and the black-box scenario `membership` failed its check of liveness.
A repetition at a load average of 90 to 140 took 166 s for 13,724 chunks, of the 180 allowed. In a sample, 241 of the drain's 250 moves waited for older copies, and the three oldest for "the processor".

**Cause.** `EventLoopShare` charges every applied directive to the moves' share of the event loop, up to the latency budget each, and delays copies until that time is paid for. But each stop, start and change of
the leader sends directives whatever the copies do. A directive of 250 moves on an overloaded machine reaches the cap of 5 ms, so 20 a second use up the share of 10%. The deficit then only grew. A delayed copy counts as paced, so no stall ended it.

A drain also moved one chunk in each move, where the balancer moves up to eight.

**Isolation.** Three servers, 8 shards, 200,000 chunks, one writer, a stop each second and a step-down every 3 s. A latency budget of 0.2 ms stands for the overload, because every directive then reaches the cap.
The builds of each column ran at the same time, once, for at most 30 s, at a load average of 120 to 140.

| Chunks a second | Budget of 0.2 ms | Default budget |
|---|---|---|
| Before | 11 | 677, and 851 without a budget |
| A drain's move covers a run of chunks | 114 | 1,971 |
| And copies wait at most 1 s for the share | 965 | |

The first guess, that single chunks were the whole cause, explains a factor of 3 to 10. A first experiment confined the cluster to two busy cores. That gave 26 chunks a second with and without a budget, and so isolated nothing.

**Fix.** After a wait of 1 s the deficit is dropped, and copies may send for the share of that second. Drains, and the moves off a filling disk or back under a rule, use the balancer's `MoveOpener.findMoveEnd`.
The forecasts had counted remaining chunks against finished moves, and so were up to eight times too late for runs. They now count chunks.

| Option | Why not |
|---|---|
| Charge no directives | They are most of a small move's cost, which the share exists to bound. |
| Only bound the deficit | New charges arrive faster than it is paid, so it would never reach 0. |

With both changes the scenario passed, and its drain took 59 s at a load average of 60 to 140.

**Tests.** `EventLoopShareTest.copiesKeepTheirShareWhileDirectivesAloneExceedIt` admitted no copy before. `JobDriverTest.drainOfTinyChunksSharesMovesAndSpreadsThemEvenly` took 6,000 moves.
