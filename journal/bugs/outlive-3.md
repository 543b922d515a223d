# outlive-3: `salvage` named no ranges of a shard without an answering replica

A model testing the command line found it by reading. With the only server of one of two shards killed, `salvage` exited 1 with "no replica of the shard answers". The manual's procedure
takes each `lost` range from a backup, so it saved 242 of 500 rows.

The ranges come from the chunk map and need no replica. `salvage` now writes an empty file, prints all of the shard's ranges as `lost`, warns of each replica that does not answer, and exits 3.
The same procedure then saved all 500 rows. If the coordinators have been rolled back or list the shard as forming, it also warns that the map may be wrong.

Printing the ranges in the error was tried first, and dropped: a script needs `lost_ranges`. The cost is that a repeated run needs another `--output`, as after any exit 3.

`SalvageRecoveryTest` now kills the shard's last server too.
