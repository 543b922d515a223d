# sector-4: a node that starts on a full disk can exit

A model testing power failures saw it on a disk without a free byte, also in 0.6.0. A model checking a record of clients' requests saw two such exits in a run with 24 full disks.

[The manual](../../docs/operating/disk-space.md) promised that a node stays up and goes on when space returns, without an exception for its start. The node exits 1 with `cannot open ...: No space left on device`.
Started again with space, it had its rows. The systemd unit repeats the start every second.

## Cause

RocksDB writes a new manifest and options file when it opens a database. The node retries log writes, flushes and compactions that find no space, but not that.

## Fix

A start writes in many places: the identity file, the lock, hard links, the log's tail, the manifest and the options file. So the retry is of the whole start. If it fails with an I/O error while the disk has less free
space than a start needs (2 MiB plus the manifest's size), `FullDiskRestart` logs that, waits for that space, and executes the process again under its id. `SIGTERM` ends the wait.

Waiting alone can deadlock, because only a running node frees its own garbage. So each start leaves a file of that size, `startup-reserve`, and a failed one deletes it first.

| Other option, by reasoning | Why not |
|---|---|
| Retry only RocksDB's opening | It leaves the other writes, and a half-open store must be closed correctly on each path. |
| Recognize `ENOSPC` in the exception | The JDK reports it only as localized text. |
| Open the HTTP port during the wait, so that `status` can give the reason | Scripts take an answer on that port to mean that all ports are open. The node counts as down instead, and is repaired like any other. |

**Limits.** An exhausted quota or inode table does not show as missing space, so such a start still exits 1.

## Test

`verification/regressions/guarantees/sector_4.py`. A start frees some blocks itself, and the first two attempts did not show the bug:

| Attempt on a full tmpfs | Result |
|---|---|
| One start | The node stayed up. Its log segment had shrunk by 36 KiB. |
| Four starts, and the disk is filled again before each | It stayed up in three of three runs. |
| The same, with hard links that keep the blocks of deleted files | It exited at the third start. |
