# Estimating a job's duration

**Problem.** `--dry-run` said 81 s for a job of 46 s on compressible rows under `--server-rate`, and 8 s for a drain of 18 s. The target is an error of 25%.

| Cause, by reading | Choice | Rejected |
|---|---|---|
| The server rate counts the bytes of compressed table files, and the estimate counted rows | Scale by the donor's stored bytes over its row bytes, which its replicas already report | Charging row bytes: the setting exists to protect links |
| One measured rate served every job. A drain has one sender, whereas a rebalance is limited by recipients with several, and tiny chunks by commits | One logged rate for each of these three bottlenecks | A model of the hardware: it cannot know the users' load |

Real processes on a busy machine, before the pacer was replaced: six servers and shards, JSON rows of 1 KiB, no load, one run of each job in this order. Cells are the estimate and the duration, in seconds.

| Job | 300 MiB in 96 chunks | 150 MiB in 4,096 chunks |
|---|---|---|
| Reshard under `--server-rate`, 5 s after loading | **14.2; 10.9** | 10.0; 11.5 |
| Drain under `--server-rate` | 4.6; 4.8 | **5.1; 8.4** |
| Drain with `--rate` | 6.4; 6.4 | 3.6; 3.7 |
| First unlimited reshard, at the assumed rate | **2.5; 1.9** | 1.3; 1.1 |
| Drain | 2.2; 2.1 | 4.1; 4.5 |
| Reshard | 1.5; 1.4 | **0.9; 1.6** |
| Drain | 2.1; 2.4 | 4.5; 4.5 |

The four in bold miss the target. The likely causes, not verified: rows that are still in memory count uncompressed; chunks of 37 KiB lie on both sides of the size
from which a copy is compressed; an assumed rate is a guess; and a job of a second is mostly its cutover.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/balancer.md) has the outline.

`status` and `jobs` show the remaining bytes, the rate over the last 10 s, the finish time at that rate, and what the work waits for: a hold,
a window, a slot, a silent shard, a throttle, disk space or hot rows. Work that has stalled has no rate and no finish time. A new coordinator leader measures the rate afresh. The balancer's
remaining bytes are the shards' surplus over the mean, whatever the placement rules allow.

| Phase in `moves` | Meaning | Holds a slot |
|---|---|---|
| `copying` | Sending or queued | Yes |
| `scanned` | A reshard's copy has all scanned rows, and waits for a slot to catch up, or has no change to send | No |
| `caught_up` | A reshard's copy is current. It can fall behind again | No |
| `frozen`, `committed` | The cutover | A frozen single chunk does |

`--dry-run` divides the bytes of the job's busiest server by the rate that the busiest server reached in the latest period of similar moves: those
limited by a donor, by a recipient, or by the number of tiny chunks. It then applies `--rate` to the rows' bytes, and `--server-rate` to their compressed size. Until there is a
measurement it assumes 100 MiB/s, and says so. It cannot foresee other jobs, hot rows or the effect of another latency budget.
