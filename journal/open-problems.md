# Open problems

The README's [known issues](../README.md#known-issues) are the open bugs, each with a test. This page has the deliberate limits, the unconfirmed faults, the missed targets and the regressions.
Figures are of 0.7.0 or its development builds, unless they name another version.

## Deliberate limits and costs

None of these breaks a promise. The manual has those that a user can meet.

| Area | Limit |
|---|---|
| Copies | A slow or rebuilding replica slows or pauses the moves into its shard. An absent one pauses them for 15 s, and needs a rebuild if a job then goes on without it. |
| Copies | While a recipient [compacts level 0](bugs/level-0-collapse.md), copies to its shards pause. If users' writes keep that compaction running, a shard takes one file every 30 s. That aborted no move in two runs. Rebuilds do not pause. |
| Copies | A copy [restarts](decisions/change-confirmation.md) if its recipient accepts no batch for 262,144 entries with deletes, conditional writes or transactions, and the donor's leader then changes. |
| Pacer | Among delays with another cause, it tolerates stalls of up to 35 ms that the job does cause. That rule was tested only against a model. |
| Reshard | Its [cutover](decisions/reshard-cutover.md) blocks the writes of all its chunks until the slowest shard has prepared: 1 s on 400 servers, and 4 s with 27,000 copies on six. RESP writes fail after 1.8 s. It commits only in a gap between stops that is as long as that cutover. |
| Splits | A shard visits each of its occupied chunks in one turn, and a backup or a change of settings during a split [bypasses its pacing](bugs/split-stall.md). The mean chunk stays between 48 and 96 MiB. The reads that measure the halves go on under a hold. |
| Placement | Retired shards keep their empty replicas. Shards on the same servers still exchange chunks. Under short terms, a very large cluster [does not try](decisions/placement-timers.md) every server for an exchange of replicas. |
| Repair | A repair that needs chunk moves waits under a hold. An exchange of replicas can run beside a repair. The balancer can pause for 90 s while a server's loss is undecided. Above a mean of 12 copysets a server, a repair copies up to 1.5 times the lost replicas. |
| Slow servers | A server that is slow but alive keeps its replicas. On 400 one-core machines one had a part in 40 to 70% of the slowest writes, which took up to 5.7 s. A coordinator that judges itself slow still wins elections, and then hands over. |
| Damage | Damage in a log or a level-0 file costs a rebuild of the whole server. One shard without an intact peer blocks that server's rebuilds, which [keeps what may be the last copy](decisions/suspicions-store.md). A shard with no undamaged replica can be salvaged, but is not repaired in place. |
| Damage | A node exits on a failed sync, on corruption with fewer than three replicas, and on a second corruption while `damaged/` exists. |
| Rows | Rows of 0.6.2 and earlier have no checksum until they are overwritten. Table files that 0.7.0 moved keep checksums without their offset until they are compacted. A range whose wrong replica is not known stays blocked while a voter is down. |
| Rows | A voter that is rebuilt in place discards its rows before any comparison if its disk lacks twice the store's size, or its shard has two replicas. That matters only with [known-1](bugs/known-1.md#not-fixed). |
| Store | A long reader pins other ranges too if its changed rows do not fit twice. Opening a rebuilt replica scans metadata on the event loop. An ingestion waits for a compaction. Some aborts are followed by 300 MiB of compaction. At 40,000 table files, each flush and each ingestion of a moved chunk takes [50 to 100 ms](decisions/dense-servers.md). |
| Backup | Verifications and merges follow `--server-rate`, but not the latency budget. An export without `--keys-file` runs on one thread. A thread that reads a backup needs a block of every layer, and the servers' verify and merge tasks [ignore the layer count](bugs/custody-7.md). |
| Prune | One server deletes the files, and the job shows no progress while the servers read. |
| Backup | A cut needs all shards within one pause. With 10,000 shards on one overloaded machine, 7 of 8 default backups got theirs, and up to 2.4% of the RESP writes timed out meanwhile. The eighth exited 75. |
| Backup | Each task that collects an increment's parts decodes all base layers, which is [quadratic in the shards](bugs/extreme-1.md). One increment after a split took 100 s for 4,000 shards, where the full backup took 28. |
| Coordinators | Empty coordinators lose settings, outcomes and the audit log. |
| Holds | A start that will be refused can log a problem of a snapshot window, if nodes are down. The leader checks the markers before the log decides the start. |
| Commit witnesses | An upgraded shard has none before its first leader. In one run they added 1 to 24% to the median of writes, and 15 to 49% to their p99. |
| RESP | Pipelined writers of shared keys reach 0.2 to 0.33 of the throughput of private keys; [by reasoning](decisions/router-threads.md#shared-keys), the proofs allow 0.4 to 0.6. |
| RESP | `MGET` replies that together exceed the memory for connections end one after another. One connection's `RANGE`, `SCAN` and `DBSIZE` run one at a time. Clients that send one command at a time get no backpressure while a router connects. TLS handshakes of the RESP and HTTP ports do not yield. |
| Users | Roles have no key prefixes. Reads and writes of rows are not audited, and the records of `export`, `import` and `snapshot` come from the command. The client's jar is not published. |
| HTTP | A connection's requests are answered one at a time, and the 27 s of a pipelined command begin at its turn. |
| Monitoring | No metric has the timeouts of Java clients, or the latency of `SCAN` and `RANGE`. The page lists only the latest 100 to 200 ended jobs. ["Waiting for" is empty](bugs/page-6.md) for work that only `--max-concurrent-moves` limits. |
| Upgrades | The first start after 0.6.2 needs up to 32 MiB for a copy of the newest log segment. |
| Scale | A search of the balancer, a measurement of the disks and the last step of `status` [visit all shards](decisions/leader-at-scale.md): 5 to 40 ms with 10,000, and up to 110 in cold code. Creating such a cluster takes one turn of 0.3 s. A router has a connection to every server. |
| Bench | The preload of `bench` gives up after five passes if a slow replica refuses writes, as for 6,716 of 18.9 million rows in one run. |
| Code | Three relays, two hedging clients and two histories of leaderships [remain separate](decisions/package-layers.md#what-was-not-unified). `RaftGroup` has about 760 lines. |
| Manual | It has about 37,500 words by `wc -w`, against an aim of 30,000. |

## Seen once or only suspected

None of these has been reproduced.

| Area | Observation |
|---|---|
| Lost reports | tools-1, -2, -7, -8, -10 and api-3 were found in restore, import and related commands of 0.5.0. Their reports were lost before anyone fixed them. Models that tested those commands later may have found some again. |
| Backups | By reading, a replica that deletes a damaged file of version marks and then replays a move might [skip rows in an incremental backup](bugs/seed-117002696.md#not-tested). A second replica's confirmation would detect it. |
| Copies | On one-core servers, one run of 0.5.0 had moves in flight for 182 s at 9 MiB/s, and failed the check of promise 8. A later build passed at 11 MiB/s. |
| Reshard | The leader applies the end of 27,000 copies in one turn of 0.15 s, so the 200,000 that are admitted would probably cost an election. |
| Placement | In one run on an overloaded machine, no move committed for 60 s until the load ended. One [forecast](bugs/page-6.md) was five times too short. |
| Damage | By reading, damage in a file that has just become obsolete costs a rebuild of the whole server. |
| Slow servers | On noisy machines servers judged themselves slow and normal in turn, which caused 20 shard elections a second among 950. |
| RESP | On 12 just-started servers whose hosts withheld 20 to 55% of their time, 2.6% of the first 10 s failed. At twice the sustainable rate, 12% of the writes on an overloaded machine ended `UNKNOWN`. |
| RESP | 157 operations [timed out at full size](bugs/fleet-1.md), and 628 failed in [a second run](measurements/full-size-release-0.8.0.md#second-run-after-the-last-fixes), 222 of them without a connection proof. Neither was traced. One trial of a half-closed backlog on a lossy link [undid writes](decisions/check-0.8-exit-codes.md), and 504 more with logging did not show by which proof. |
| Volumes | By reading, a coordinator's volume that is put back a second time beside a late coordinator [still counts as restored](bugs/resume-1.md). By reading, a manual `verify` that an increment overtakes [is ignored](bugs/floor-1.md) until the next backup. |
| Full disks | With two disks lost in turn and two full disks, the model has a [loss](bugs/seed-114014207.md) that the product has not shown. |
| HTTP | At a load average above 200 on 32 cores, several stops, starts and aborts had no answer within 33 s. By reading, only a stall of the node's event loop, or of the client, can outlast the 27 s timer of a command that is not pipelined. |
| Backup | One write took 400 ms during `backup --output` at 400 shards; the cause is unknown. |
| Unexplained | With 4,000 shards the servers were 54% idle during a restore of 41 s. Rebuilds of small replicas [wait for compactions](bugs/dense-repair.md). On 950 servers one chunk of a reshard took 18 s longer than the others. On 12 noisy servers one write took 10 s during a repair, and a repair during a rebalance 64 s. |

## Missed targets

[Performance](../docs/performance.md) has the method, and [the earlier releases](measurements/releases.md#transfers-of-050) their figures.

The [first run at full size](measurements/full-size-0.8.0.md) lists the targets that 0.8.0 misses there, and what stands in the way. [The release's run](measurements/full-size-release-0.8.0.md) had quieter machines, and still misses those of the time to safe, the backup and RESP. On one machine it [misses](decisions/write-path-0.8.md) 220,000 writes a second and a p99 of 25 ms, and [a time to safe](decisions/takeover.md) of 15 ms, or 25 under `kill -9`.

Its moves are 3.2 times as fast as Kvrocks' with JSON rows, but only 1.5 times with random ones, and one replica answers 1.5 times the best peer's `GET`s and 0.7 times its `SET`s.

These are of 0.7.0:

| Target | State | What stands in the way |
|---|---|---|
| Chunk moves: 1,200 MiB/s, 15 CPU-s/GiB, and 5 ms more at p99 | 498, 35, and 39 ms more, in one run of 4,000 MiB | [The shared disk](decisions/move-bottlenecks.md) is 90% busy, half of it with the logs, which leaves about 550 MiB/s. Exports take 16 CPU-s/GiB. Log commits, the linking of cold code and garbage collection each delay 1% of the writes. |
| Repair: 1,500 MiB/s and 6 CPU-s/GiB | 385 and 12, in that run | The same disk leaves about 500 MiB/s. The comparison's scans take 5.6 CPU-s/GiB. |
| Twice the best peer's moves | 4.2 times Kvrocks with JSON rows, but 1.9 times with random rows, where Cassandra was faster than Kvrocks | The same disk |
| 500 MiB/s into each of 12 servers | 130 to 150, at 1.7 times the p99 | [The pacer](decisions/growth-with-machines.md), with a quarter of the cores idle |
| Three times the repair from 12 to 48 servers | 2.6 | Half of a repair is the comparison. |
| 400 servers: a tail of 15% | 34% | 4 s of the slowest servers, in a job of 13 s |
| p99 time to safe there: 50, 50 and 100 ms | 91, 152 and 165 | A stop needs commits on shards whose write p99 was 71 ms. |
| 1,000 machines: 1.5 times that, and no election without a fault | 1.8 to 1.9 times, and one election, with 950 servers on 475 machines | Other tenants took 14% of those machines' time, against 4%. |
| No failure through RESP from a cold start | None in one start, and 24 of 2 million in another | Not traced |
| Tiny chunks within the latency bound | 37,600 a second, but at a p99 of 16 to 21 ms against 6 to 10 | Not traced |
| Full backup: 800 MiB/s and 6 CPU-s/GiB | 282 and 18, by the slope of single runs | [Two scans and the compression](decisions/upload-cost.md) take 12, and each shard reads one page at a time. |
| Restore: 10 CPU-s/GiB; import: 400 MiB/s and 40 | 15; 274 to 435 and 26 to 45, by slopes | [Building the files](decisions/loads.md#results) takes 11. An import sorts before it loads. |
| Time to safe on `archive`: 10 ms, and 20 under `kill -9` | 33 and 51, in one traced run | A stop without any drain [would take 22](decisions/drain-trace.md). |
| Thousands a second: 1,400 `GET`s, 370 `SET`s, 250 replicated `SET`s | 1,176, 211 and 128, in runs of 8 s | [One logic thread and one writer](decisions/router-threads.md#what-stands-in-the-way) |

These are of 0.5.0, and [slow-pairs.md](decisions/slow-pairs.md) has their bottlenecks:

| Target | State |
|---|---|
| Write p99 within 1.5 times its value when stopped | 1.2 to 2.3 times on `dense`, 1.9 on capped links, and 2 to 5 during repairs. One machine misses it too, and `archive` in two runs of three. |
| 400 MiB/s on one machine, and twice the best peer | The disk allows 280 |
| 110 MiB/s on `dense`, within 20% from run to run | 118 to 168 on one set of machines, and 78 to 84 on another. A process's first move was not timed alone. |
| 40 MiB/s with disks capped at 60 | 34 |
| The `archive` figures of 0.2.0 | Peak writes are 36% lower, and moves without load 6%. Write latency and time to safe are not won back. Moves under load reach 9,227 a second, of 10,000. |
| Repair at 600 MiB/s, growing with the cluster | 82 to 94, and 225 without load or budget. It does not grow. |
| Bytes and load within 5% | Unequal disks ended 68 to 79% full. Only hot shards are acted on. |
| Bytes that placement moves in mixed clusters | 1.18 times the least |
| Planning at 999 servers never delays a stop | A pass takes 10 to 19 ms at p99 and at most 56, on a busy machine |
| Space back in 10 s | 11 s after a commit on one core, and 53 to 68 s after deleting 12 GiB |
| Backup and restore at half of the limit | 40 to 57% of what the repository takes. Growth with the servers was not shown. |
| Write p99 during `backup --output` | 1.5 times, and 2.3 at 400 shards |

## Regressions

Since 0.3.0:

- Peak writes of `archive` are 9% lower, and its median time to safe under `kill -9` is 8 ms longer. The causes are unknown.
- Moves add more latency on one machine than they did at a fifteenth of the rate.
- A voter that was cut off for over 2 minutes or refused by a firewall, and returns while another replica is down, cannot help its group.
- A pause of over 700 ms causes an election.
- Each row written after the first repository backup takes 16 more bytes.

Since 0.4.0:

- The rebuild of a lagging replica begins only after its source has read all its rows.
- New clusters scatter their shards less, so by reasoning a server with many replicas is repaired from 2 to 4 peers.
- On one machine, write p99 during a move was 14 to 23 ms against 12 to 13, at the same rate.
- 0.4.0 once repaired at 130 MiB/s where 0.5.0 reached 94, on links that measured faster.

Since 0.5.0, the fixes have [cost](measurements/releases.md#one-build-against-another) about a tenth of peak writes and a third of the moves of tiny chunks. In 0.6.0, before the log's second sync, that was 11% and 9%.

Since 0.6.2, a full backup takes 45% more CPU time and a `SET` about half more, and write p99 is 2 ms higher without a job and up to 12 ms during one ([figures](measurements/releases.md#jobs-at-8d059ef5)).

Since 0.7.0:

- After a router's stall, the conflicting RESP writes of a stream above 0.6 MB/s [fail](bugs/known-2.md) where 0.7.0 could lose a write.
- On `archive`, the slowest stop without a fault took 119 to 187 ms in three of four runs, against at most 76.
- On a heap of 512 MiB, a restore of 30 layers from a slow S3 store took [115 s, against 42](decisions/check-0.8-job-commands.md) with all its threads.
- `export --keys-file` [reads a small layer up to 16 times](bugs/fleet-3.md), once in each task.
- Shards that `recover` has continued [wait for every other shard](bugs/arrivals-1.md).

Stops among 400 processes took about 1 s, against 0.2 s before nodes were verified, on another saturated machine. On one machine the two builds took 1.75 and 0.99 s, once each. The cause is unknown.

Since 0.7.0, each of these fixes has a cost that was not timed: [two more syncs](decisions/manifest-tail.md) for each flush and compaction, a [confirmation](decisions/change-confirmation.md) in the freeze of a chunk with conditional writes, a log entry after each stop,
up to four entries a second for each [repository job](decisions/job-progress.md), and a checkpoint before each rebuild in place.

## Not built

- A server's shards, Raft, Java clients and traffic between servers use one thread, and its store one writer.
- `snapshot` needs a hold for its whole duration. Snapshot files and salvage have no HTTP routes.
- The upgrade from 0.2.0 reads every row.
- Nobody takes over the work of a slow recipient.

## Not verified

- `scripts/test-upgrade` [missed three of four](decisions/check-0.8-upgrade.md) planted missing gates, and CI does not run it.
- The tests of seven faults of 0.3.0 do not build on it, so [their inputs](decisions/faults-of-0.3.md) were given to its processes instead.
- The model has no exports by followers. The seeded runs never make a fetch leave a busy source; only a unit test does.
- `TraceConformanceTest` leaves out restore seeds, because the model of moves has no step for a load. No trace is checked against `load.pml`.
- No deterministic test covers the wait of `restore --volumes` for the shards, and one `UNAVAILABLE` read after it is [unexplained](bugs/known-56.md). Faults of S3 during a restore were tried only against a mock.
- No test changes the throttle of a job that data directory 5, 6 or 7 began. The test of the peers of added shards covers only the placement without copysets.
- The simulator takes a restore's loaded rows from the shards' state, not from acknowledgements. It changes no users, its merges have no rows, and its random campaigns lose no node for good.
- The simulator counts a replica as recovered before it has applied its log. So its permanent fault can cut off the only replica with a moved chunk, and [seed 117013235](bugs/seed-117013235.md) fails for that reason.
- No server with 100 GiB was timed. Serving was timed only with 256-byte rows in memory, for seconds.
- The simulator has no fault for a recipient's pause during a compaction of level 0. No test covers runs of chunks that return to their rule, the interval between the balancer's searches, or a real process's exit after its lease.
- Grafana has not loaded the dashboard; only its queries ran. The costs of the latency counters and of the client jar's TLS were not measured.
- The whole of `.ci/run` was not run on 2 cores.
- No test bounds write p99 for link and disk together. The delivery of `--latency-budget` is tested only against fake shards.
- The cost of splits to writes and routing was not measured. The backup routes were not tried with credentials, nor the exit code 75 of `backup --output`.
- The base level's size, followers' delayed applying and the limit on store calls have no tests of their own. `CheckpointsTest` timed out once on a busy machine, for [no known cause](bugs/known-58.md).
- The [final check of 0.8.0](decisions/final-check-0.8.0.md) lists its failures and gaps. Two scheduled backups failed in it under overload, and one torn `RANGE` of an upgrade is only probably from 0.7.0.
- [That of 0.7.0](decisions/final-check-0.7.0.md) lists what it left out. Its hour on full disks had no wrong answer, but did not pass, and was not repeated after the fixes. A server's memory rose from 712 to 821 MiB in it.
- 28 of 47 [planted bugs](decisions/planted-bugs-0.7.md) survived the tests that they met, and have tests now. By that rate, other guards of the new code lack a test. The campaign had 27,000 seeds, against an aim of 100,000.
- The comparison of builds was measured for 0.6.2 only on `archive`. The window for catching up and the floor of a link's window were not timed alone.
- 0.8.0 has not run on more than 400 servers, and its [runs at full size](measurements/full-size-release-0.8.0.md#not-run) left out several faults.
- No run of this version on 1,000 machines, on AArch64, under a real cgroup limit, or under systemd with the new unit.
- Seen once: the process of a paused server vanished during a [check of RESP](decisions/check-0.7-resp.md). In a later case a server shut down cleanly when the shell that had launched it ended.
- `watch.pml` has one key, and `correction.pml` no rows. The handover of connections to router threads, parallel exports, the skipping of table files and the checks of long commands have no model. Formation permits are argued, not model-checked. The model of table files has no change of members.
- That a revocation ends with a membership change is argued, not model-checked.
