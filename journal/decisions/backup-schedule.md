# The backup schedule

## Problem

With a nightly backup, the loss of the site loses a day of writes. A cron job every 5 minutes bounds when backups begin, and not how old the newest published cut is.

## Design

The replicated state has the schedule, the cut time and duration of its last published backup, and the ids of its latest jobs. The leader derives from these which job is due, so a failover needs no handover.

A backup begins a quarter of the interval, plus twice the last duration, before the newest cut would be too old. The quarter covers an election and a repeated cut. In the simulator, with an interval of 20 s and a crash of
the coordinator's leader or a shard's leader every 13 s, the age stays below the interval (`RepositoryJobTest`).

Verifying and pruning after every backup would read every kept manifest 288 times a day. A fixed hourly period would not suit short intervals. So they run for at most a tenth of the time.

`--keep-within` counts from the newest backup, and not from the clock, so a month without backups does not make a prune delete all but one. It uses the time in the id, which needs no intact manifest.

## Not done

Each backup places a hold for its cut, which aborts the open moves but keeps their copies. A pause of commits alone would be cheaper. The schedule is not stored on the servers, so it is lost with all coordinators' disks.
