# Progress and timeouts of repository jobs outlast a leader

## Problem

The user's coordinators get a new leader every 3 s. The log had each job's stage and its finished items, but everything within a stage was in the leader's memory. So a step of more than 3 s never ended, and no timeout of more than 3 s ever expired:
see [backups-12](../bugs/backups-12.md), [backups-2](../bugs/backups-2.md), [jobs-2](../bugs/jobs-2.md) and [backups-5](../bugs/backups-5.md). The simulator had leader changes, but its tasks took milliseconds and its stores never failed.

## Design

A job has a logged **clock** and logged **driver records**. The clock sums the monotonic time for which leaders have driven the job. A record has an id, a start on that clock and a value. A driver reads and writes them as a map,
and `RunningJob` logs the difference every 250 ms while anything changes. With nothing but the clock to log, the interval grows to an eighth of the leadership's age, and at most 5 s. The end of a stage removes the records.
A driver waits for the log only where a lost record would be unsafe or costly: the writers of a marker, the request and result of a preparation, and the number of an attempt.

A new leader runs the stage's code from its start. Each task has the same id as before, its record names the server, and the server still has the result, so that takes a few round trips.

Below cluster version 9 the same code runs, and logs no record. The options below were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Which clock? | The cluster time with a logged start, which costs no further entries. It can step forward by hours, and counts pauses and outages, so it would fail healthy jobs. | Logged increments, as for holds and moves. A timeout can only be late: by the elections, and by up to 250 ms or an eighth of each leadership. |
| One mechanism or many? | A stage and a field for each step. Every new timer would need its own field and its own version gate. | Records by id, behind one gate. |
| Where are the results of tasks? | In the log. A prune's check has up to 4 shares for each server, each with findings for up to 256 layers. | On the server, until the stage ends. It used to forget a result after 30 s. A server that restarts repeats its tasks. |
| Does the hold survive the leader? | Yes. A job that then lacks its secrets would stop all moves without limit. | The hold belongs to the attempt, and an interrupted attempt is repeated. |
| Who keeps queued cuts pinned? | The shards' directives. That needs a version gate, and a directive for every shard at each finished batch. | Each leader begins with a round of `RETAIN`, from the log alone. |

## One backup id can now meet two cuts

A leader used to take a new backup id, so the uploads under one id were always of one cut. Now it continues the logged id. If a rollback of the log loses the cut but not the preparation, the next cut has the same id,
and its uploads would continue the `progress` files of the lost cut, which do not name it. The backup would mix two instants.
Waiting for the witness shards does not cover a rollback of all disks. So each cut first **claims** its id in the repository, and takes a new id if it finds another claim. `job.pml` has no cuts, and `cut.pml` no leaders, so neither changed.

## Every field that held a time, a backoff or a partial result

| Field | Decision |
|---|---|
| `StagedDriver`: the wait for the witness shards, and each `waitUntil` | Record |
| `StagedDriver.serversWithoutAccess` | Record, which outlasts the stage |
| `RemoteWork`: the servers, the present one, its silence, the failures and their start, the stored rows | Record. Items were assigned by their index in the list of live servers, so one dead server also moved all other items at the next failover. |
| `RemoteWork`: the poll interval | Memory. A new leader only polls more often. |
| `UploadQueue`: the server of each running upload | The record of its `RemoteWork`. The queues follow from the topology. |
| `WorkItems`: the time of the last advance | Record, with the highest count of bytes and items, because a new leader's first reports are no advance |
| `WorkItems`: finished items that are not logged yet | Memory, for 500 ms. The server keeps the result. |
| `BackupUploads`: the time of the next `RETAIN` | Memory. Each leader begins with one. |
| `ServerProbes`: the timeout, and the 3 s for the slowest tenth | Records. The answers stay on the servers, and the failures in the records of `RemoteWork`. |
| `MarkerVote`: the marker, the round, the writers, the timeout | Records |
| `CheckedTasks`: the findings | The servers keep the shares' results. |
| `BackupCutter`: the preparation's request and result, the shards that have the row version, the attempt's number, the first attempt's time, the delay before the next | Records |
| `BackupCutter`: the hold and its start | Memory, see above |
| `CutPause`: the failures with the present pause | Record. The pause was logged already. |
| `CutRounds`: the deadline | Record. It counts from the first of the attempts that were interrupted, without the delays between them. |
| `CutRounds`: the cuts and confirmations of one attempt | Memory. They are of one instant, so a leadership must be longer than one attempt: 0.6 s with its hold at full size. Otherwise the job fails by its timeout. |
| `LoadJobDriver`: the time of the last advance; the wait for the fences after the commit | Records |
| `LoadJobDriver`: each shard's step count and time | Memory. They only select the wait that is shown. |
| `SecretDistributor`: the 12 hours for a new token | Record, with the hash of the expired token |
| `SecretDistributor`: the secrets and their resending; `ServerCalls.silentServers` | Memory. Each leader asks at once, and the silent servers only order the candidates. |
| `RunningJob`: notices | Logged with the next records |
| The cleanup after a job's end | Memory, as before. The next backup discards what a failover has left. |

## The leader's other timers

A model that read the code named four more. The cluster has one further clock with records for them, `LeaderContext.timers`, which `record_time` entries log. It costs nothing while it has no record.
Each of the first three has a test in `LeaderTimersTest` that fails without it.

| Field | With a new leader every 3 s | Decision |
|---|---|---|
| `RecipientHealth`: 15 s after a stalled freeze | The next leader froze the chunks again at once. | Record |
| `PinnedChunks`: 10 minutes for separated hot chunks | The balancer moved the hot chunk again. | Record |
| `DiskSizes`: 10 minutes before a smaller disk counts | It never counted. | Record |
| `ReplicaRepair`: 10 s of idleness before an optional move that lacks room is given up, and 90 s for unsteady servers | The move stayed pending. | Records. See [placement-timers.md](placement-timers.md). |

## The simulator

`LongJobRun` has 16 scenarios, with a step-down or crash of the leader every 1 to 3 s. Without this change 12 fail, among them those of backups-12 and backups-5. The slow verification, merge, prune and import passed already.

Of the first 120 seeds with a long job, 12 failed. They showed three faults that the scenarios had missed:

- A leader cancelled a stage's tasks when it proposed the stage's end. If that entry was lost, the next leader repeated them. It now cancels them once the entry is applied.
- One lost poll failed a probe, and so the job if that happened on all servers. That haste had been a remedy for short leaderships, and a server now gets a second call.
- Replica moves took two replicas of a queued shard away, and its cut with them. See [aging-1](../bugs/aging-1.md).

Of 200 further seeds, 48305 failed, and the scenario was wrong: a stalled upload reported one byte when it began, so each one that lost calls passed to another replica counted as an advance. It now reports none.

One existing test depended on the bug. `pruneReadsOnEveryServerAndDeletesNothingBeforeTheLastShare` counted the servers that received a share, after a filter that dropped all messages to one of them.
It reached four only because the next leader moved finished shares back to that server. It now counts the first server to which each share was sent.
