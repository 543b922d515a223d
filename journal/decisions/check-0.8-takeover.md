# Check of the takeover without lists for idle shards

A model that did not write them read 726dee13, 22a98750 and 76611fdb ([takeover.md](takeover.md)), and tested them on real processes at 32611e98, on an overloaded machine.
It found no lost row, wrong answer, commit after a stop, forgotten abort, chunk without exactly one owner, or lasting freeze. One cost is larger than recorded.

## A hung disk costs a drain more than 2.5 s

Of 18 shards, nine idle ones were on three servers whose syncs hung. A healthy shard of 10 chunks was drained.

| Build | A step-down, and then one every 3 s | No leader change |
|---|---|---|
| 0.7.0 | 0.6 s; 1.0 s | 32.1 s |
| Now | 34.6 s; 34.1 s | 31.6 s |

With healthy disks it takes 0.5 s. So 0.7.0 had the weakness within a term, and a takeover no longer hides it. By reading, a hung shard gets moves for only 2.5 s, but each holds its chunk until the stall timeout of 10 s, and
the chunk may then go to the next hung shard. It is not fixed. A move without progress could be aborted as soon as its recipient lags.

## What held

In the first five rows the nine witness shards and the nine others had separate servers. The checks read every row, and compared the shards' claims with the map and each backup's export with the rows.

| Test | Runs |
|---|---|
| A reshard is aborted while its shards' servers are paused, mostly in the freeze. Then the leader is killed or paused, or all coordinators restart. The old leader's lists arrive before or after the next leader's stop. | 37 rounds. Every row was readable within about 2 s. |
| All coordinators return on old disks, having lost a move, a backup, or a move and five terms. Then `recover --coordinators`, failovers, a reshard and a backup. | One each. All three were detected. |
| `restore --volumes` of snapshots whose idle shards had old fences | 1 |
| A restore under step-downs or kills of the leader, read at once | 3 |
| Hung disks of the idle shards across takeovers | Stops took under 50 ms. A reshard, a backup and `--wait-cleanup` waited. |
| Recorded clients, checked for linearizability, under kills, pauses and partitions that mostly hit the leader, and a step-down every 3 s | 24 shards with 68 terms; 16 shards with two splits, changes of members and 54 terms; 300 shards with 37 terms |
| The same clients, moves, backups and step-downs during a rolling upgrade from 0.7.0, a rollback, a second upgrade and the finalization | 16 shards, 46 terms |

Not tried: an aborted import across a failover, and more than 300 shards.

## Tests

| Test | Verdict |
|---|---|
| `FallbackBoundsTest.resentDirectivesHaveAFixedRate` | Justified, and as strict. It needs 1,000 unacknowledged lists, which a takeover no longer causes. The bounds are unchanged. With `MAX_RESENDS_PER_TICK` at 32, 34 and 40, the old test on the old code and the new test on the new code count the same 3,552, 3,774 and 4,440 directives, and both fail at 40. |
| `TakeoverTest`, and its change in 76611fdb | It runs on a fixed seed in simulated time, so the machine's speed cannot affect it. It passed. The change reads the fence of the most advanced replica, which is applied and so committed. |
