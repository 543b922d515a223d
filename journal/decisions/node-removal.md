# A server's removal is a job

## Problem

In 0.3.0 `node remove` set a flag. Nothing could pause it, take it back or show its progress, and it put two replicas in one zone without a word. Under `--server-rate 2MiB/s`, the rebuild cut a shard with three
healthy voters from 2,025 writes a second to 337. A reboot of more than 60 s began the same copying, and the server's return did not end it.

## Decisions

- The job begins in the entry that marks the server, and commits in the entry that removes it. A flag in that entry separates it from those of 0.3.0, which replay without a job.
- A removal has no copies, so the model of the coordinator is unchanged. Cancelling a replica move sets the previous targets again, which the model of membership already allows.
- Nothing is paused or cancelled unless every previous member is a usable voter. So neither lowers redundancy.
- A rebuild slows writes only while a voter is missing. The same run kept 2,413 to 2,812 writes a second, against 2,062 before the removal. The cost is that a rebuild slower than its shard's writes starts over until the operator raises the rate.
- The repair timeout stays at 60 s. The initial settings are not in the log, so another default would make replicas that replay an old log disagree.

| Pausing a rebuild | Verdict |
|---|---|
| Let running rebuilds end | A full replica takes hours, so a stop would not give a quiet cluster. Not built. |
| Cancel them once the hold is 3 s old | Built first. Each longer hold lost all progress. |
| A flag in the topology stops the recipient's fetches | Chosen. On real processes the job stayed at 112.3 MiB through a hold of 28 s, and went on from there. |

The source already gives up a stalled snapshot after a budget of writes, so a long pause pins a bounded amount of garbage. A paused move without progress is cancelled.

## What went wrong

The first version passed its tests, but on real processes a returned server kept none of its replicas. It was the target of no shard, so it seemed empty and at once got three replicas for evenness, and its repairs were not
cancelled. The fake servers had been usable from their first heartbeat. A server that a repair is replacing now receives nothing, and the cluster was balanced within 4 s of its start.

An aborted removal also left the server marked as leaving in the cluster file, so that `local up` would have skipped it. `abort` now updates the file.
