# jobs-11: A move waits for one replica's compaction, and nothing shows the reason

**Found by** a model testing long jobs. One of three servers compacted level 0 for over three minutes. A reshard of 20 MiB got one file after 30 s, and none in the next 85 s. `WAITING FOR` was `-` for the job and the move, and no log had a warning.

**Cause.** `ReplicaTables` reports the refusal of `IngestionGate` as `PENDING`, which has no wait reason. Tiny periodic flushes also raised level 0 to 14 files, from which the gate admits nothing.

**Fix.** A server's heartbeat lists the shards of which it has held back a file within the last second. A move, a job and the balancer then wait for "a compaction on SERVER".
The heartbeat is the short path: a table state would pass the recipient's leader, the donor and its report, none of which names a server.

**Not changed.** The gate still counts files. Users' writes are throttled by the count of files in level 0, whatever their size, and keeping them below that is the gate's purpose.

**Test.** `IngestionWaitTest`.
