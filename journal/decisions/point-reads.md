# Reads batched by turn

**Problem.** One server answered 34,000 `GET`s a second on 2 GiB of 1 KiB rows, where 0.2.0 answered 62,000 to 68,000. A cached lookup took 29% of the logic thread, because it checks a filter and an index partition in each level.
Only 128 reads could be in the store, so a pipeline's replies also left in many small packets.

| Option, one run on a quiet machine | First million `GET`s, a second | Second million |
|---|---|---|
| A call with more than 8 keys goes to the reader threads | 52,535 | 68,814 |
| **Chosen:** all but the first 8 keys of a *turn* go there together, with 1,024 reads in the store (under a profiler) | 72,569 | 124,797 |

The first option rarely applied, because each shard makes its own call with a few keys. The two parts of the second were not timed apart.
A lightly loaded server still answers without a thread switch, and so does one with at most two cores.

Memory stays bounded: at most 128 calls are in the store, each of which returns its first value and about 16 KiB for each key, or the size of recent values. Longer values are read again.

Afterwards `send` is 37% of the logic thread, and no other method exceeds 6%. So one thread cannot get beyond about 340,000 such replies a second, and more needs several event loops.
A million rows of 256 bytes gave 147,863 and then 153,539 `GET`s a second in one run.

## Pages

Each small move reads one page. The results came back one by one, so a burst's requests, log syncs, reports and directives multiplied. Now the page reads of a turn run in one task and return together.
Without load, moves rose from 10,347 to 12,888 a second, but the first of those runs lost two cores to the host. The loops' time for a move fell from 520 to 460 µs.
