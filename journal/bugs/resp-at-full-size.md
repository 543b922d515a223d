# resp-at-full-size: one slow router failed and delayed the RESP writes at full size

It was [marker-2](marker-2.md), with a trigger that the fix of [known-2](known-2.md) had widened, and so a regression from 0.7.0. With the fix, [a run at full size](../measurements/full-size-release-0.8.0.md#resp) had none of these episodes, but on machines with only 2% of stolen time, and 157 operations still timed out.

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
| b10d680c | 0 | 1,209 | 1,209 | 1,209 | 1,369 |
| Either, with a stall of 200 ms | 0 | 0 | 0 | 0 | 68 |
| The first attempt | 0 | 0 | 0 | 0 | 168 |

On real processes, `bench --protocol resp` sent 4,300 writes of 1 kB a second to four servers. A TUN device delayed one of the 48 connections by 60 ms, for which the kernel estimated 75 to 87 ms. Two such clusters shared 8 cores, and were overloaded at first.

| Failed operations | Eight `SIGSTOP`s of 300 ms, without the delay | The delay, and one such stop of its router; two runs |
|---|---|---|
| 0.7.0 | 0 | 0 and 0 |
| b10d680c | 0 | 989 and 696 |
| The first attempt | | 85 and 657 |

## Failed attempts

| Attempt | Result |
|---|---|
| A wrong guess: the read delay of a deep pipeline keeps the intervals from being quiet | Its test passed without a change. A connection that needs a proof reads on. |
| Forget the stall after four consecutive intervals below 5 Mbit/s and 64 KiB each, which outlast slow start | The scripts of known-2 and merged-1 passed, but real processes still failed writes, for a reason that was not traced. It also accepts a half-closed backlog on a distant link that is slow or loses packets, which b10d680c refuses. Not kept. |

## Fix

[marker-2](marker-2.md#no-design-avoids-both-the-error-and-the-lost-write) shows that a proof of this stream also accepts a backlog that arrives in the same packets. But a backlog does not. A kernel that has more to send fills its segments,
and this stream has one short segment for each write. So an interval now also counts as quiet if all of these hold:

- Its input is below 5 Mbit/s and 128 KiB, and no poll has read 16 KiB.
- Three quarters of that input came in polls whose length is no multiple of the segment size.

Two such intervals end the suspicion, so the connection's writes need no further proofs. The first attempt took four, and a write's wait at its leader ends after 1.2 s.

The segments alone would be no proof. By reading of Linux's sender, a thread that writes to several sockets in turn fills each buffer with 17 writes, and each buffer ends with a short segment. A backlog of tiny commands can thus have only short ones.
The rate limit keeps that case within what the manual already excludes, a backlog that arrives below 10 Mbit/s. A fast link that loses packets delivers one, so the proof has since got [two more conditions](segments-1.md).

On real processes, one connection sent that stream through a TUN device that added the round trip, and its router was stopped for 300 ms. Six other connections wrote the same Zipf keys.
These are single runs of about 1,500 and 9,200 writes, at a load of 100 to 240 on 32 cores.

| Round trip | Build | The stream's errors; median | The others' errors; median |
|---|---|---|---|
| 60 ms | 0.7.0 | 0; 0.53 s | 0; 0.28 s |
| | Before | 786; 1.88 s | 0; 1.23 s |
| | After | 0; 0.07 s | 7, all while the cluster started; 0.01 s |
| 120 ms | 0.7.0 | 0; 1.16 s | 0; 0.85 s |
| | Before | 851; 1.95 s | 49; 1.34 s |
| | After | 0; 0.15 s | 0; 0.03 s |
| 250 ms | 0.7.0 | 347; 2.03 s | 11; 1.12 s |
| | After | 26; 0.26 s | 0; 0.01 s |

Half-closed backlogs behind a stall undid nothing in 72 trials before and 72 after: at 60 ms and 1 to 10 Mbit/s, with segments of 1.4 and 64 kB, written whole or one command at a time.

**Cost.** One division for each poll.

**What remains** is marker-2. With 0.95 MB/s on loopback, a quarter of the stream's writes failed, for 9 s after the stall. The others' median was 0.38 s.
A stream whose writes all have one size above 1,300 bytes and fit into one segment looks like a backlog too, because the kernel takes that size for the segment size.

Failing such a stream's writes at once would spare the other writers. It was written and not kept, by reasoning: a bulk loader on a slow link would then fail all that it sends, and not one window for each timeout.

**Tests.** `StalledStreamTest`.

## Does a key that nobody else writes need a proof?

The loader's keys were its own, but its 48 connections shared them, so those conflicts were real: to a router, another connection is another client. With private keys, the run above had no error before the fix either.

A conflict is false in three cases.

| Case | Can it be ruled out exactly? |
|---|---|
| The key is in the table of recent writes, which has since evicted other keys | Yes, and it now is. An entry starts with the bound of the keys evicted so far, instead of sharing that bound for good. `RecentWritesTest.keyThatStaysInTheTableDoesNotConflictWithLaterEvictions` shows it. |
| The key is not in the table, which has evicted a write from after the last proof | Not in bounded memory. The router or leader would need the set of all keys written since the oldest proof of any connection. This is the conflict of [merged-1](merged-1.md). |
| The shard has a new leader, or the chunk a new owner | Only if followers kept the table too, and moves transferred it. That adds its cost to every replica's every write, and was not built. |

## The 1,692 shard elections

No server had a fault in those 94 s. But the servers logged 96 times that their network was slower than their peers', with a median round trip of 76 ms, and 65 times that it no longer was.
A slow server [hands over](../../docs/internals/consensus.md#why-leadership-moves) its ten leaderships, and gets them back afterwards. The count of led shards fell by about 1,000 at the former, and rose by 620 at the latter, which is nearly all of the elections.
Those servers had 30% of stolen time, and the others 11%. A new leader counts each write with an older proof as conflicting, so the handovers also add to the demand for proofs.
