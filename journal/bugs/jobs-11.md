# jobs-11: A move waits for one replica's compaction, and nothing shows the reason

**Open.** Its test is expected to fail.

**Found by** a model testing long jobs. One of three servers compacted level 0 for over three minutes. A reshard of 20 MiB got one file after 30 s, and none in the next 85 s. `WAITING FOR` was `-` for the job and the move, and no log had a warning.

**Cause.** `ReplicaTables` reports the refusal of `IngestionGate` as `PENDING`, which has no wait reason. Tiny periodic flushes also raised level 0 to 14 files, from which the gate admits nothing.

**Proposed fix.** Report the gate as a table state and a wait reason, with the server's name. Count the bytes of level 0, not its files.

**Test.** `IngestionWaitTest`, for the missing reason. The count of files has no test.
