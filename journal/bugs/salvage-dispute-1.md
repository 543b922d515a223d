# salvage-dispute-1: salvage of a range that two shards claim can keep the older rows

**Found by** a model that turned the project's recorded faults into tests.

**Open.**

**How it shows.** The coordinators and a donor return on disks from before a move, and the recipient has later writes. Both shards' salvaged rows include the range. Imported in the order of the shards, all 48 keys get the donor's older values.

**Cause.** After a rollback of the coordinators, `salvage` saves what each shard itself claims. It exits 3 and warns that a chunk may be in two files, but names neither the range nor the newer file. `import` keeps the first row of a key.

**Proposed fix.** Read every shard's claims, and write a disputed range to a file of its own, with the map version at which its shard acquired it. Dropping the earlier claim would be wrong: a donor beside rolled-back coordinators
can have [acknowledged later writes](known-3.md) too.

**Way out.** Import first the file of the shard that the chunks last moved to. Rows that were deleted there still return from the other file.

**Test.** `DisputedSalvageTest`, expected to fail. It reads the replicas' salvage pages and merges them as `import` does, and does not run the commands. A fix within the command must move the test there.
