# Repair makes its own room

## Problem

With one shard for each server, a replica is a third of a server's rows. On disks that are 70% full it needs 23%, which no server has below 95% of its usable space. With 12 servers on
512 MiB file systems, 0.3.0 still said "no live server has room" 214 s after a server's death, although the survivors would have been 76% full.

## Options (compared by reasoning)

| Option | Verdict |
|---|---|
| Drain the degraded shards | Each byte is written three times instead of once, and the two surviving servers end empty. |
| Shrink the degraded shards until they fit | Their chunks go to all other shards, including those of the recipients. With 12 servers, a recipient gains exactly what its new replica loses. |
| Shed chunks from any three recipients | If they are in three different sets of replicas, they host every shard between them, and nothing can relieve all three. |
| Log a planned move, and let the shards' shares follow the planned placement | Chosen. The chunk moves are those that the balancer would make after the repair anyway. |

A planned replica counts on its server's disk, so the existing shedding acts on it, also outside the daily windows. The recipient is the server that will be emptiest once the shares have followed the earlier choices.
So the second and third replicas go to the peers of the first recipient, which the same chunk moves relieve. The plan is in the topology, so a new leader does not choose again.

On real processes, under overwrites and on a busy machine, the same cluster was repaired 23 s and 25 s after the kill, with a repair timeout of 5 s. It moved 99 and 80 MiB of chunks beside 357 MiB of replicas, and all
372,549 rows were read back. In the second run, old versions then kept several servers at 90 to 93%, and `status` said so. A third run, on a later build, took 46 s and moved 365 MiB: one planned move was dropped and chosen again, so a plan is now kept up to a forecast of 120%.

A hold stops the chunk moves, because promise 1 allows no exception. So a full cluster is not repaired under a hold.

## Spread

With 999 servers in three zones, one shard ended with two replicas in one zone. The chunk moves had made room on a server of the wrong zone first, and no server of the right zone ever had room
afterwards. A kept plan now yields only to a server that spreads the shard as well, and a bad spread gets a planned move of its own.

That in turn harmed small clusters. With one server left in a zone, spreading some shards only pushed their rows into the others, and one grew from 100 chunks to 415. Spreading by chunk moves now needs room for all badly spread shards together.

## Tight clusters

The test's 40 random clusters passed, but 17 of 500 stayed unrepaired. They had 7 to 15 servers, whose survivors would have been 81 to 85% full.

| Change, each on top of the last | Still unrepaired |
|---|---|
| Chunk moves for a repair may fill other servers to 94%; more recipients are tried; a move must keep the earlier planned ones feasible | 14 |
| Accept the best spread only at a lower forecast. This was a wrong guess. | 14 |
| A shard that lacks a replica gets at most the mean share. The fit had grown the last one from 100 chunks to 275, to fill the dead server's peers. | 3 |
| A server that hosts both shards of a chunk move ends no fuller, so its planned replicas do not count against that move | 0 |

All 500 were then repaired, and moved 1.09 times the least bytes, including the return of the server.

## A server that only sends

In the simulator, two removals never ended beside a server that had lost its input. Its heartbeats made it the emptiest live server, and every further replica waited behind the four that it never created. It is no longer chosen once a new replica on it is unreachable.
Those first four still wait until it recovers, falls silent or is removed.

## A change that awaits a lost server

In simulator seed 824718, four shards each moved to two new servers. One of those was lost and had no successor, so the four changes could not end. Their finished replicas on the other server still counted against its limit of four,
and a fifth shard never moved there. In a change with a lost target, a new replica now counts only until it is usable. The first suspects, the timing of silence across terms and the simulator's check of blocked work, were right as they stood.

## Planning time

Plans have since moved to [another thread](final-placement.md). In 0.4.0 a plan ran in steps of 8,192 examined servers, one step a tick, and makes fresh forecasts for at most 8 replicas. These are CPU times in ms of the leader's thread, with real coordinators, 999 fake servers at 76%, and a busy machine.

| Part of a tick | One dead server: p99, maximum | A lost zone: p99, maximum |
|---|---|---|
| Replica planning | 24, 63 | 15, 21 |
| Shedding and balancing | 10, 43 | 7, 9 |

The first column includes the first, uncompiled runs. The longest whole tick took 91 ms, and p99 was 24 ms. So planning can still delay a stop, by about one step. One replica's forecasts cannot be divided, and take about 10 ms.
