# sector-4: a node that starts on a full disk can exit

A model testing power failures saw it on a disk without a free byte, also in 0.6.0. A model checking a record of clients' requests saw two such exits in a run with 24 full disks. It is open.

[The manual](../../docs/disk-space.md) promised that a node stays up and goes on when space returns, without an exception for its start. The node exits 1 with `cannot open ...: No space left on device`.
Started again with space, it had its rows. The systemd unit repeats the start every second.

## Cause

RocksDB writes a new manifest and options file when it opens a database. The node retries log writes, flushes and compactions that find no space, but not that.

## Proposed fix

Retry the opening of the stores while it fails for lack of space. It was not tried, because the bug was recorded just before the release.

## Test

`verification/regressions/cases/sector_4.py` is expected to fail. A start frees some blocks itself, and the first two attempts did not show the bug:

| Attempt on a full tmpfs | Result |
|---|---|
| One start | The node stayed up. Its log segment had shrunk by 36 KiB. |
| Four starts, and the disk is filled again before each | It stayed up in three of three runs. |
| The same, with hard links that keep the blocks of deleted files | It exited at the third start. |
