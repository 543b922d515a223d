# A backup's cut

## Problem

The hold lasted for the whole copy (64 s for 9 GiB), each shard was cut at another moment, and a snapshot lived on one replica only.

## Making the cuts one instant

| Option | Why not |
|---|---|
| A replicated freeze of every shard, ended by the coordinator | Only a message may end it, so a dead shard or coordinator extends the pause without bound. |
| A pause with a lease, trusted if the command's own clock says that it was fast enough | A failover ends the pause early, and no other promise depends on clocks. |
| Timestamps on every write, and reading at a time | Clients talk through many routers, so it needs bounded clock error or a commit wait. |
| **Pause, then validate** | Chosen. |

Each leader pauses in memory and logs a cut. After all have answered, each is asked, by a linearizable read, whether any write followed the cut. If none
did anywhere, all cuts were current at the moment between the rounds. The pause only makes that likely, so it may end by a timer, and an idle shard needs none.

The cut is a log entry so that all replicas pin the same state, and a follower can continue an upload. It is named by its index, because a repeated
request can put it into the log twice and a restarted replica may pin the second. A replica pins only for a backup that it was told of since its
start: during a replay, ingested files can be ahead of the log.

`cut.pml` has a race for each rule. Each breaks `BackupIsOneInstant` within 150,000 to 325,000 states. In the simulator, trusting the pause is caught
by the history checker at seed 18. The simulator takes its backups without a hold, and they are right: given a check that the cuts claim each chunk
once, the hold is only for liveness.

## Figures

All on one busy machine (load average near 50 on 32 cores), with data in memory. They show that it works, and are not benchmarks.

| Cluster | Hold | Longest write |
|---|---|---|
| 4 shards, 960 MiB, one writer | 65 to 166 ms | 17 to 37 ms |
| 400 shards on 8 servers, 1.8 million tiny chunks, 2,000 writes a second | 406, 441, 465 ms | 73, 89, 103 ms |

## A killed backup's hold

The hold has `release_after_ms`, after which the coordinator's leader logs an ordinary `start`. Promise 1 is untouched, and a wrong clock is harmless:
the backup's own `start --stop-id` then fails, and so does the backup. An alert alone would have left the balancer stopped until someone woke up.

## Snapshots of many shards

Each stream read the full status twice. Streams of one client now share their reads, one in flight at a time, and ask for a brief status whose cost does
not depend on the cluster. A read that is already in flight cannot be shared, because it must begin after the caller's cut.

1,000 empty shards in parallel with a step-down, twice each: 0.3.0 took 53.6 and 54.3 s and streams failed; this version took 0.94 and 0.76 s.

## Thousands of shards

On 400 busy one-core servers no cut fitted into 200 ms. The first remedy doubled the pause after every second failure, up to 1 s. Counting its steps showed that it would not suffice at 10,000 shards:

| Problem | Change | Rejected |
|---|---|---|
| Six attempts and their delays take about 23 s of the timeout of 30, which leaves one or two attempts at 1 s. | The second failure raises the pause to twice the shorter attempt. A job makes ten attempts at the maximum, also after its timeout. | A longer default: one stalled shard would stop all writes of a small cluster for that long. |
| Single writes took 1 to 5 s there. | A job raises the pause up to 1.5 s, and `--max-pause` accepts 4 s. The pause is a timeout, and a fast attempt ends it early. | Raising it to 4 s, as I first did. I had checked only the Java client's timeout, but a RESP write fails after 1.8 s, so one stalled shard would have failed the writes of all. |
| The shards had 1.3 elections a second when stopped. A new leader did not pause, so with three a second, only 5% of the attempts of 1 s would meet none. | The followers pause too, from the same round. A last round resumes them. | Pausing when a follower applies the cut: followers apply late, so that would extend the pause. |
| The call to a stalled leader timed out after the pause had ended everywhere. | Every 100 ms, an unanswered call is also sent to a newly reported leader. | A shorter timeout: a slow commit would then never be heard. |
| Each scheduled backup repeated the short attempts. | The log keeps the pause. After a fast cut the next is a quarter shorter, down to 200 ms. | The leader's memory, which a failover loses |

The model is unchanged: a pause there may end at any time, and a further pause only removes behaviours.

The runs below used real processes on one machine of 32 cores, whose load average was 100 to 170. One server was stopped for 0.1 to 0.9 s after every 0.3 s of running, and 100 to 150 RESP connections wrote random keys.
A server had 1,000 or 3,000 replicas, against 30 in a cluster that `init` places. But a shard had less than one write a second, so an attempt could succeed although it outlasted its pause.

| Shards, servers | Default backups | Their cuts | Writes |
|---|---|---|---|
| 2,000, 6 | 3 of 3, with the first limit of 4 s | The second began with the raised pause, and its first attempt took 557 ms. | The longest took 1.8 s, against 1.1 s before. |
| 10,000, 10 | 4 of 4, each aborted after its cut | Attempts 8, 1, 2 and 1 succeeded, in 1.4 to 1.7 s. The first cut came after 77 s, and the others after 10 to 20. | Some failed. My count of them had a race. |
| The same, under a profiler | **3 of 4** | The first failed after 12 attempts. Then attempts 2, 1 and 1 succeeded, in 1.8 to 2.1 s. | 0.9 to 2.4% timed out, against 0.4% before. |

So on an overloaded cluster a pause of 1.5 s fails some RESP writes, and a default backup can still fail. It then names `--max-pause`.
In that profile an attempt took the coordinator 0.45 CPU-s. A fifth of that listed replicas and a quarter searched tree maps, so the rounds now keep the lists and use hash maps. That was not timed.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

The job places a hold. Each shard pauses its writes and logs a **cut**, at which its replicas pin their rows. Once all shards have cut, each
confirms that no write has followed, and resumes. Then the hold is released. Neither step depends on the size of the data, and each sends one message to each server.

A shard resumes by itself after `--max-pause` (200 ms), whatever has failed. If a write then precedes the confirmation, the attempt is discarded, and
repeated after four times that pause, for up to `--timeout`. The pause must cover a log commit and two round trips. Without `--max-pause`, a job [adapts the pause](#thousands-of-shards), and says so.

If `backup` needs a longer pause, or exits 75 and names `--max-pause`, set that to four round trips, also in the nightly script: at a round trip of 240 ms, pass `--max-pause 1s` (`max_pause_ms` over HTTP).
Writes can then wait that long. The maximum is 4 s. The round trips are those from the coordinator's leader to the shards' leaders. If that does not suffice, back up while no client writes: only a write discards an attempt.
