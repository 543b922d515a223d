# Check of the fixes of the data path, of backup operations and of placement

A model that wrote none of these fixes read them, and tried them on separate processes at a8593b9b.

## Finds

| Id | What showed | In 0.7.0 |
|---|---|---|
| sequel-1 | After an interrupted `restore --discard`, a `restore` that names no backup loads the discarded one instead of the newest, and exits 0. | Refused. New with d19c368c. |
| sequel-2 | A replayed `node add --hosts-file --id` lists a removed server as a member again. The next addition then exits 0 and adds nothing. | The replay left the file alone. New with 3970a675. |
| sequel-3 | A restore's id names its job only while it runs, so a poll ends with `not_found`. | By reading, it never named a job. |
| sequel-4 | After a restore into the same, emptied cluster, the undo with `--as-of` uses the discarded backup, and destroys correct rows. | The same |
| sequel-5 | In a repository without a free byte, the schedule cannot prune, and `backup prune` exits 1 unless it has `--local`. | The manual prune worked. New with cab39a36. |

## What held

Each of these ran once.

| Fix | What was tried |
|---|---|
| datapath-1 | SIGTERM under eight connections with pipelines of `INCR` and a leftover `WATCH`. The router exited after 3.4 s, and every applied increment had its reply. |
| datapath-3 | 240 connections that named Lettuce, with up to 7 MB, some of them half-closed. None of the 127 rests wrote its first or last key, and all 113 plain pipelines succeeded. |
| known-1, datapath-2 | A damaged block on each of three servers in turn, under writes, with two of them killed while they linked their old rows. No row was wrong, and `discarded/` was deleted each time. The same held in a cluster of 0.7.0, where the killed servers returned as 0.7.0. |
| connectors-5 | An abort of a restore's id after a change of the leader ended it, and barred its repetition. After the commit it was `too_late`. |
| operator-10 | A repository that was missing, read-only or full for 25 s caused no full backup, and the schedule resumed. |
| kernel-5 | A drain of 40 MB at 1 MiB/s kept its rate and ended, with a new leader every 3 s and three stops. |
| kernel-8 | A dead server was removed in maintenance, and another under a hold. A paused removal kept its replicas while its server was down for 15 s and every coordinator restarted, and could then be aborted. |
| field-11 | Keys from a pipe: CRLF, both byte order marks, invalid UTF-8, no key, and one line of 140 MiB. |
| datapath-4, kernel-4, kernel-5, kernel-6, week-1 | The original scripts pass. No other inputs were tried for datapath-4, kernel-4, kernel-6 and week-1. |

Only read: connectors-7, operator-6, field-14, and the other records of [placement-timers.md](placement-timers.md). No mixed cluster ran the placement or backup fixes.

## Changed tests

No test was deleted, and none is less strict. This covers ea9cc45b, edaec5ed, c627daa9, 55203477, 46a7aa98, 80959683, fddddb02, d19c368c, 36fc364f, bf034b94, 07d70edf, a970bff1, 80acf3ee, 3bdbd0ad, cd432c32, 3970a675 and bdc56b69.

| Files | Change | Verdict |
|---|---|---|
| `RepeatedRestoreTest`, `BackupsByTimeTest`, `FullRepositoryTest`, `RetiredShardTest`, and one line of `SuccessiveRebuildsTest` | Formatting and the order of imports | As strict |
| `FakeStateStore` | `retainRange` shares the check of uncommitted bytes with `archiveRange`, which keeps it | As strict, and needed by the new method |
| `HttpBackupTest` | Further assertions | Stricter |
| `InterruptedTransactionTest`, `ReplacedStoresTest`, `SuccessiveRebuildsTest`, `DelayedCloseTest`, `CheckpointsTest`, `ManifestMarkerTest`, `MassOutageTest`, `MembershipCommandsTest`, `BackupScheduleTest`, `KeyListFileTest` | Only added lines | As strict |
