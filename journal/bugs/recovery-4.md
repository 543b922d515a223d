# recovery-4: a survivor that has missed a move blocks the recovery of a lost quorum

**Open.**

**Found by** a model testing recoveries.

**How it shows.** One host, with a coordinator and a server, is down while a small reshard commits. The other two zones are then lost. `recover --lost-nodes` asks for `recover --coordinators`, which exits 3: "several shards own the positions". All 2,000 rows stayed unavailable, and 1,498 in another run, although only 6 of 256 chunks were disputed.

**Cause.** `RecoveredMap` refuses any chunk with two owners or none. After `--lost-nodes` that is ordinary: the survivors of different shards lag differently, and a closed move leaves no record for `decideMoves`. A shard that doubts its ownership serves only after a finished recovery.

**Proposed fix,** not tried. After a confirmation, prefer the claim with the later map version, save the other claim's rows, and assign unowned chunks as incomplete ranges.

**Test.** `RecoveryOutageTest.undisputedChunksServeIfTheSurvivorOfOneShardHasMissedAMove`, expected to fail. One of 16 chunks is disputed, and 25 of 48 rows are readable.

**Way out.** `salvage` every shard into a new cluster. By reading, a disputed range is then in two files, and `import` keeps the first row of a key.
