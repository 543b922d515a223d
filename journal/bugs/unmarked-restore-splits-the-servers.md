# `restore --volumes --unmarked` left running servers in the old history

Found on real processes, before any release had the command.

## What happened

| Fault | Result |
|---|---|
| Two of four servers were paused during the command | It began the history without them, and exited 75. They resumed, still verified, with a quorum of two shards. For the next 8 s all four servers acknowledged writes, in two histories. |
| A server was killed just after it had stored the restore, and started again at once | The coordinators, still in the old history, told it that its marker was left over. It deleted the marker, and could never join. It was verified in the old history. |

A repeated command could not take in those servers, because nodes of different histories exchange only the handshake. The documented remedy was an empty directory, which for two replicas of a shard destroys the rows.
Servers that are merely slow to start get there without any fault.

## Cause

`--unmarked` meant two things: "these volumes have no marker", and "go on without a majority of some shard". Every restore of a snapshot of 0.6.2 needs the first, and so got the second.
A marked volume can join days later by its window, but an unmarked one only by having stored the restore.

## Fix

- The survey refuses, and the history does not begin, until a majority of **every** group has answered and has stored the restore. What stays behind is then a minority of each shard.
- The second meaning needs `--accept-data-loss`.
- A node that restarts with a stored unmarked restore keeps it for the usual 60 s.

| Option | Verdict |
|---|---|
| Wait for every member | One of 400 servers is usually dead. |
| Let any member of the parent history follow the child later | A server that was not restored would join with the discarded rows. |

Tests: three in `VolumeMarkerTest`, which failed before the fix, and `guarantees/volume_restore_faults.py`.
