# The tail of a rebalance

**Problem.** On 400 machines the last 5% of the moves took more than 70 s, and the last tenth of the bytes took 25 to 45% of a rebalance. The target is 15%.
5% of those moves is one set of 250 slots. A recipient stayed with its donor for as long as that had a surplus, and its queue was judged by its *least*
loaded replica, so slots collected on slow pairs and slow servers.

## Method

These figures come from a model, not from machines: three real coordinators with the tests' fake shards, whose copies `CopyModel` advances at max-min fair rates.
A donor sends three copies at a time. Chunks have 32 MiB, and a server carries 16 MiB/s, which keeps the fake shards' report interval negligible.
The shapes are `dense` (12 servers, mean of four seeds) and `dense-400` scaled to 96 servers and 60 slots (two seeds).

| Scenario | Rates |
|---|---|
| Even | All alike |
| Servers | Each server has its own, log-normal with σ = 0.2 |
| Pairs | One pair of shards in twenty copies at a tenth of the rate |
| Drift | Each server's is drawn again every 10 s, with σ = 0.5 |

Cells are the duration in seconds and the last tenth's share of it. The bound is the busiest server's bytes over its rate.

## Each option by itself

| Shards in disjoint triples of servers | 12: pairs | 96: even | 96: servers | 96: pairs | 96: drift |
|---|---|---|---|---|---|
| Bound | 120 | 160 | 253 | 160 | |
| 0.3.0 | 154, 16% | 172, 9% | 255, 29% | 282, 35% | 213, 15% |
| At most 256 MiB queued for a server | 163, 16% | 172, 9% | 255, 29% | 282, 35% | 213, 15% |
| Queue levels that double, not quadruple | 192, 25% | 172, 9% | 255, 29% | 244, 30% | 208, 13% |
| A large chunk always from the most loaded donor | 168, 27% | 169, 9% | 257, 30% | 250, 31% | 207, 13% |
| Queue levels for pairs within those for servers | 130, 11% | 171, 9% | 255, 30% | 221, 26% | 211, 14% |
| **Chosen:** the donor with the least queued for the recipient | 143, 21% | 171, 9% | 256, 30% | 216, 25% | 211, 14% |

| Shards scattered over the servers | 12: pairs | 96: even | 96: servers | 96: pairs | 96: drift |
|---|---|---|---|---|---|
| Bound | 120 | 160 | 203 | 160 | |
| 0.3.0 | 159, 21% | 167, 12% | 206, 23% | 276, 38% | 211, 15% |
| The donor with the least queued | 152, 24% | 167, 12% | 205, 23% | 227, 31% | 208, 13% |
| A recipient is judged by its most loaded replica | 167, 19% | 171, 10% | 205, 19% | 287, 36% | 206, 13% |
| **Chosen:** both | 138, 17% | 169, 10% | 206, 19% | 212, 25% | 206, 13% |

With one pair that copies nothing, 0.3.0 put 11 of 12 slots on it, and the chosen rule 2. A limit for each pair, one level behind the servers', changed no figure.
Nested levels did as well as the chosen rule, but cost a pass over all shards for each pair of levels. I expected the limit on a server's queue to help most,
since it chooses pairs later. It gained nothing, because the slots already keep queues short.

## What scheduling cannot do

- With servers of different speeds every variant is within 2% of the bound, yet the last tenth takes 19 to 30%. The slowest server has its own share to send or
  receive. Only slowing the others would meet 15% there, which would gain nothing.
- A slow pair's two shards lag a little, so they tend to be left with the last move, and the tail is then that one chunk's time. Ending a run whenever
  another donor has 1% more to send did not prevent it (96 servers, pairs: 208 s in triples and 217 s scattered).
- Aborting a slow pair's last move frees nothing: its donor and its recipient are then the only shards with a surplus and a deficit.
- In the shape of `dense-400` a donor's leader carries 80 chunks and its followers 32. Rotating that leadership would lower the bound, but was not built:
  it causes elections without a fault, and each discards the files in flight.
