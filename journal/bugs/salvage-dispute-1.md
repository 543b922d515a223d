# salvage-dispute-1: salvage of a range that two shards claim can keep the older rows

**Found by** a model that turned the project's recorded faults into tests.

**How it shows.** The coordinators and a donor return on disks from before a move, and the recipient has later writes. Both shards' salvaged rows include the range. Imported in the order of the shards, all 48 keys get the donor's older values.

**Cause.** After a rollback of the coordinators, `salvage` saved what each shard itself claims. It exited 3 and warned that a chunk may be in two files, but named neither the range nor the newer file. `import` keeps the first row of a key.

**Fix.** `LaterClaims` asks the other shards' replicas for their map versions, and reads the claims of those that are later. Their positions are left out of the file, and printed as `outdated`. So the files are disjoint, and rows that the recipient has deleted do not return.
The donor's rows go to `FILE.outdated`, because a donor beside rolled-back coordinators can have [acknowledged later writes](known-3.md) too. It asks also if no rollback is logged, because a recipient without a leader shows none.

**Tests.** `SalvageTest.onlyAShardWithAHigherMapVersionOutdatesARange`, and `ContradictingShardsTest`, which runs the command for both shards. They replace `DisputedSalvageTest`, which only imitated the command.

**Cost.** Each salvage sends one request to every replica of the cluster. A server that hangs delays it by one timeout for each 256 shards.

**Limits.** A recipient that does not answer outdates nothing, and its own salvage exits 3. After further moves under the rolled-back coordinators, [both files can have the range](arrivals-3.md).
