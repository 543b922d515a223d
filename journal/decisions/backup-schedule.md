# The backup schedule

## Problem

With a nightly backup, the loss of the site loses a day of writes. A cron job every 5 minutes bounds when backups begin, and not how old the newest published cut is.

## Design

The replicated state has the schedule, the cut time and duration of its last published backup, and the ids of its latest jobs. The leader derives from these which job is due, so a failover needs no handover.

A backup begins a quarter of the interval, plus twice the last duration, before the newest cut would be too old. The quarter covers an election and a repeated cut. In the simulator, with an interval of 20 s and a crash of
the coordinator's leader or a shard's leader every 13 s, the age stays below the interval (`RepositoryJobTest`).

Verifying and pruning after every backup would read every kept manifest 288 times a day. A fixed hourly period would not suit short intervals. So each runs for at most a tenth of the time.

`--keep-within` counts from the newest backup, and not from the clock, so a month without backups does not make a prune delete all but one. It uses the time in the id, which needs no intact manifest.
The first backup after a longer gap still replaced all others. Not counting long gaps would keep everything if the interval exceeds the period, so it keeps the last backup before the period instead.

## A later copy of the repository

A schedule's one marker is in every later copy, so a server that saw such a copy could publish a backup there. Each scheduled job now has a marker that a server writes, and that server may itself see the copy.

| Option | Verdict |
|---|---|
| Require the schedule's last backup | Misses a copy from after that backup. |
| Require most servers to find the new marker | Accepts an old copy while the other servers lack their mount. |
| **Both** | Chosen. Without a majority, a server that did not find the marker writes the next one. |

## Records

A backup every 5 minutes added about 3,000 records a day to the jobs and the audit log. Leaving them out of the lists would still fill the store, and an operator needs the recent ones, so the last 2,048 stay.
They are deleted only after a published backup, because its preparation decides on unfinished backups by these records. The leader marks them in the log entry, since a caller's name could be forged.
An abort of a deleted job cannot answer `not_found`, which promises that the job had no effect, so it is `rejected`.

## Not done

Each backup places a hold for its cut, which aborts the open moves but keeps their copies. A pause of commits alone would be cheaper.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

For a recovery point of minutes, let the cluster take its backups itself:

```
shardfence backup schedule --repository s3://archive/payments --every 5m --keep-within 2d --keep-daily 35
shardfence backup schedule --off
```

The cluster begins each backup early enough that the newest published cut is at most `--every` old: a quarter of that time, plus twice the last backup's duration, before it would be. A failed backup is repeated after
a tenth of that time, at most a minute. After its backups, the cluster runs `verify --new`, and with a [`--keep` option](../../docs/operating/backup.md#list-prune-and-verify) then `backup prune`, each for at most a tenth of the time.
If a verification finds damage, nothing is pruned, and the next backup is full. The command takes the options of `backup`, except `--full`, and replaces any earlier schedule.

A schedule has no secrets. Each server uses its own AWS credentials and, if the repository is encrypted, the key in its `SHARDFENCE_KEY_FILE`. So the command waits for the first cut, and exits 3 or 75 if that backup fails. The schedule stays set.

During the hold of each cut, a reshard or a drain shows as `paused`.

`status` shows the schedule, its newest cut and its failures. The [alerts](../../docs/operating/alerts.yaml) are `ShardfenceRecoveryPointMissed` and `ShardfenceBackupScheduleFailing`.
A new [history](../../docs/concepts/histories.md) suspends the schedule, so that a clone never prunes its original's repository, and the loss of all coordinators' disks removes it. Set it again in both cases.

Only the schedule's first backup is full: the cluster [merges the layers](../../docs/operating/backup.md#layers-and-merges) while later backups go on. No other backup runs during a full one, as after damage or with `backup --full`, so the recovery point is missed if that takes longer than `--every`.
A scheduled prune checks only the backups that replace the deleted ones. A layer that a merge has replaced is no longer verified, so check an older backup with `verify --backup ID`.

`jobs` and the audit log keep the last 2,048 records of the schedule, about ten for each backup, and all those of an aborted job. An `abort` of a job whose record is gone exits 3.
