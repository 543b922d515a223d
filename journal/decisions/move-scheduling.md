# Spreading, limiting and forecasting moves

These choices were checked against fake shards and in the simulator, and not timed on machines.

| Problem | Cause | Choice | Rejected |
|---|---|---|---|
| Servers finish a few copies at a time, so one without open moves idles | The lightest shard took 64 moves before the next got one | Fill every server to 4 MiB of open moves, then to four times that, and so on. Each pair of shards continues its own run | A count for each server: 64 empty chunks and one full chunk are both one unit of work |
| `max_concurrent_moves` of 2,500 on 6 shards cut writes from 745 to 48 a second | Lists and reports grow with a shard's open moves | At most 256 for a shard, about what the default gives one donor, and 4,096 in all | Refusing larger settings, which would break cluster files |
| After a stop, 27 copies ran with a limit of 2 | A caught-up copy never took a slot again | A catch-up of 1 MiB or more takes a slot, in the leader's memory | A slot for every catch-up: 200,000 copies would need 800 rounds after each leader change |
| A throttled job sent 7 times its limit | Caught-up copies had no limit | One max-min fair limit for all open copies; queued ones take no share | Equal shares: one hot copy among 1,000 would get a thousandth |
| A throttled job would idle after each file | Bytes are charged when a whole file arrives, and credit lasted one tick | Credit accrues up to what the sending copies have left | |
| A cutover froze a copy that had fallen behind | `CAUGHT_UP` was final | It is revocable, and a freeze needs all of them from reports at most 500 ms old | |
| A new server received 94 MiB in 2 s under a limit of 1 MiB/s | The limit came with a shard's directive | It comes with the topology and with the leader's heartbeats | |
| A dry run said 28 s for a job of 73 s | A constant rate for each stream | The busiest server's bytes, over the rate that the busiest server last reached. The rate is logged, so it survives elections | Short windows: when work rotates among servers, their busiest server is faster than any whole job |
