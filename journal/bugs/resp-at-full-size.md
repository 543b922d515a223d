# One slow router failed and delayed the RESP writes at full size

**Open.** It is [marker-2](marker-2.md), with a trigger that the fix of [known-2](known-2.md) has widened. So it is a regression from 0.7.0.

**Found by** the run with 400 servers at b10d680c, on machines with 13 to 16% of stolen time. RESP failed 372 operations during a rebalance with stops, 317 during drains, 445 during a backup, and 4,933 around a zone's power loss.
[0.7.0](../measurements/full-size-0.7.0.md) had 9, 0, 139 and 710 on quieter machines. The Java clients failed none, and every history passed its check.

## The trace

Each of two loaders had one connection to each of 48 routers: servers 218 to 265, and 134 to 181. A connection carried 90 writes a second, or 110 kB/s. A loader's keys were its own, with a Zipf distribution.

3,274 of the 4,933 failures came within 4 s of the power loss, which took the zone's routers with it. One loader reported them as closed or refused connections, and the other's report lists them as "other". The loader never resends.

The rest came in episodes of 2 to 13 s, mostly of one loader at a time. In the long ones, that loader had about 50 to 100 failures a second, which is about one connection's writes, and a median latency of 1.0 to 1.5 s. Most Java loaders stayed below 50 ms.

| Episode, UTC | The loader's routers | The one with the most stolen time | The round trip that it logged as slow |
|---|---|---|---|
| 18:12:22 to 33, warming up | 218 to 265 | server-262, 61% | 288 ms |
| 18:13:29 to 42, stops | 218 to 265 | server-242, 71% | 119 ms |
| 18:14:10 to 19, stops | 134 to 181 | server-142, 66% | 215 ms |
| 18:18:04 to 19, after the power loss | Both | server-254, 61%; server-150, 54% | None in that time; 241 ms |
| 18:19:22 to 28, drains | Both | server-236, 54%; server-172, 49% | None in that time |
| 18:19:53 to 18:20:01, backup | 218 to 265 | server-236, 68% | None in that time |

The run recorded no failure's connection, no socket's round trip and no stall. So these routers are inferred, and the cause below is reproduced, not observed there. Routers with up to 59% of stolen time also had periods without failures.

## Cause

1. The router stalls for 250 ms. Since known-2, only 8 MiB of input or a quiet interval is then a proof. At 110 kB/s, the former takes 76 s.
2. An interval lasts 10 ms and three round trips, and is quiet only below 16 KiB. From a round trip of 46 ms, this stream has no such interval. known-2 calculated its cost for streams from 0.6 MB/s, which holds only up to a round trip of 5 ms.
   A machine whose time is stolen has both the stalls and the round trip.
3. So each conflicting write of that connection fails, until the round trip falls. In 0.7.0, a withheld byte was its proof.
4. Meanwhile such a write keeps its position in its key's queue, for 1.2 s from a round trip of 27 ms. All connections write the hottest keys, and replies are in order. That fits the median of all 48, and leaves their writes little of their timeout.

## Reproduction

One connection with a fake clock and that stream, a stall of 300 ms, and a proof requested for each of 1,682 writes. The table counts those that had none within 1.7 s.

| Round trip | 1 to 40 ms | 50 ms | 60 ms | 76 ms | 120 ms |
|---|---|---|---|---|---|
| 0.7.0 | 0 | 0 | 0 | 0 | 68 |
| This build | 0 | 1,209 | 1,209 | 1,209 | 1,369 |
| Either, with a stall of 200 ms | 0 | 0 | 0 | 0 | 68 |
| The attempt below | 0 | 0 | 0 | 0 | 168 |

On real processes, `bench --protocol resp` sent 4,300 writes of 1 kB a second to four servers. A TUN device delayed one of the 48 connections by 60 ms, for which the kernel estimated 75 to 87 ms. Two such clusters shared 8 cores, and were overloaded at first.

| Failed operations | Eight `SIGSTOP`s of 300 ms, without the delay | The delay, and one such stop of its router; two runs |
|---|---|---|
| 0.7.0 | 0 | 0 and 0 |
| This build | 0 | 989 and 696 |
| The attempt below | | 85 and 657 |

## Why it stays open

| Attempt | Result |
|---|---|
| A wrong guess: the read delay of a deep pipeline keeps the intervals from being quiet | Its test passed without a change. A connection that needs a proof reads on. |
| Forget the stall after four consecutive intervals below 5 Mbit/s and 64 KiB each, which outlast slow start | The scripts of known-2 and merged-1 passed, but real processes still failed writes, for a reason that was not traced. It also accepts a half-closed backlog on a distant link that is slow or loses packets, which this build refuses. Not kept. |

Any proof that accepts this stream also accepts a half-closed backlog of its rate, as [marker-2](marker-2.md#no-design-avoids-both-the-error-and-the-lost-write) shows.
Not tried: a shorter wait in the key's queue for a connection whose last proof has failed. That would spare the other connections, at no cost in safety.

**Test.** `StalledStreamTest.streamIsProvedAfterAStallAtALongRoundTrip` is expected to fail. Its assertion holds in 0.7.0.

## The 1,692 shard elections

No server had a fault in those 94 s. But the servers logged 96 times that their network was slower than their peers', with a median round trip of 76 ms, and 65 times that it no longer was.
A slow server [hands over](../../docs/internals/consensus.md#why-leadership-moves) its ten leaderships, and gets them back afterwards. The count of led shards fell by about 1,000 at the former, and rose by 620 at the latter, which is nearly all of the elections.
Those servers had 30% of stolen time, and the others 11%. A new leader counts each write with an older proof as conflicting, so the handovers also add to the demand for proofs.
