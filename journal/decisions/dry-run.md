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
