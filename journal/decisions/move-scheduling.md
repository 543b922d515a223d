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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/balancer.md) has the outline.

### Balancer

A shard's load is its [estimated bytes](../../docs/internals/copies.md#chunk-sizes) plus 64 KiB for each chunk. Its **share** is the mean load, adjusted so that all servers'
[disks](../../docs/concepts/placement.md) end equally full. A chunk moves from a shard above its share to one below it if all of these hold:

- Measured from their shares, the two shards differ by more than 5% of the mean, or by 1% once the balancer is moving or while a server is over 4.5% from the mean fullness.
- The difference exceeds what writes have added to a shard in the last 2 to 4 s, unless the donor also has a quarter more chunks.
- The chunk's load is at most half that difference, and the recipient's servers have room for it.

Shards with few, large chunks can therefore be balanced and still differ. Shards that do not report get no moves.

`status` says `Balanced: yes` when nothing is left to do: no such move, no job, no replica to move, no silent server that awaits its repair, no chunk outside its rule and no
overfull server. Otherwise its `Pending:` and `Balancer:` lines say what remains and what blocks it.

The balancer spreads its moves so that no server is idle while another has a queue. Each pair of shards moves a run of adjacent chunks. From 50,000 chunks on, one move covers up to eight of them if they hold at most 64 KiB together, and takes one slot. From 4 MiB, a donor gives away its lowest chunks instead, so that it frees whole table files. A server [sends a few copies at a time](../../docs/internals/copies.md), so the balancer gives every
donor's and recipient's server some moves before it lengthens any queue. A recipient's next large chunk comes from the donor that has the least
queued for it, so other pairs of shards make the moves of a slow pair. A slow server still has to send or receive its whole share. A drain alternates between up to four recipients.

### Settings

| Setting | Default | Meaning |
|---|---|---|
| `latency_budget_us` | 5,000 | The [latency budget](../../docs/concepts/balancer.md#latency-budget), from 100 to 60,000,000, or 0 for no limit. |
| `max_concurrent_moves` | 250 | Moves copying or queued at once, from 1 to 100,000. Jobs get their slots first. At most 4,096 are opened, and 256 for one shard outside reshards; more would only queue. |
| `server_bytes_per_second` | 0, no limit | The rate into, and out of, each server, for copies and rebuilds. |
| `schedule` | always | Up to 48 daily windows such as `22:00-06:00`, in a time zone. They limit when the balancer opens moves, but not jobs or the shedding of a full disk. They stay closed while the leader's JDK does not know the zone, and `status` says so. |
| `split_chunk_bytes` | 96 MiB | The mean chunk size above which the chunks [split](../../docs/concepts/splits.md). At least 1 MiB, or 0 for no splits. |
| `repair_timeout_ms` | 60,000 | How long a server may be silent before its replicas are rebuilt. At least 1,000. |
| `repair_max_lost_percent` | 10 | If a larger share of the servers falls silent together, [their repair waits](../../docs/concepts/placement.md#outages-of-many-servers). |
| `stop_grace_ms` | 0 | Up to 1,000. How long each leader may delay a stop so that moves with at most 4 MiB left commit instead of being aborted. It slows the stop. |

A move is aborted, and tried again, after about 10 s without progress or 5 s frozen. After a failover of the coordinators, a freeze [ends only when both shards have logged the abort](../../docs/internals/rollback.md#a-cutover-across-a-rollback). Waiting in a queue or for a throttle counts as progress, unless the last three batches have failed.
The abort itself takes commits in the coordinator's and the donor's logs, so on disks that need seconds to sync, writes to a frozen
chunk can time out.

### Jobs

A reshard puts a range on chosen shards, all or nothing. A drain empties one shard. [Resharding](../../docs/operating/resharding.md) shows how to run them.

| | `reshard` | `drain` |
|---|---|---|
| Moves | One contiguous, equal slice of the range to each target, in shard order | Every chunk of the shard, to the lightest shards |
| Commits | All at once, as one map version | Chunk by chunk; the shard is then retired |
| After an abort | The map is unchanged | Committed moves stay, and the shard is active again |
| Rejected if | It [does not fit](../../docs/concepts/placement.md#disks), overlaps a reshard, includes chunks of a draining shard, or targets a draining or retired shard | It does not fit, or the shard takes part in a reshard, is not active, or is the last active one |

A reshard scans all of its copies, then lets them catch up, and freezes them only when all are caught up at once, by reports at most 500 ms old.

A job's throttle limits the whole job, catch-up included, and is shared among the copies that can send. A throttled job has at most 16 slots.

A committed reshard leaves a placement rule under its id. The balancer moves those chunks only among the rule's shards until the rule
is removed, or a later reshard covers them. A drain follows a rule while it allows another active shard, and its `--dry-run` names the rule. `status` warns of a rule that keeps over three times the mean chunk count on its shards. Chunks that an aborted drain leaves
outside their rule are moved back.

### Limits

| | Limit |
|---|---|
| Command ids, job ids and hold names | 128 characters, without control characters |
| A stop's reason | 1,024 characters |
| Nodes; coordinators; shards | 8,192; 9; 16,384 |
| Holds; active jobs; placement rules | 1,024; 64; 1,024 |
| One reshard | 200,000 pairs of donor and recipient, and 2 million runs of chunks |
| A page of history, map, jobs or audit | 1,000 by default, at most 10,000 |
| Pending requests on one coordinator | 2,048 each of starts, of stops and aborts, of those that wait for cleanup, and of other commands; 1,024 queries. A call of the CLI that waits can count nine times. |
