# known-29: a shard with two running replicas stops when both commit witnesses fail

**Open.**

**Found by** a model that checked the project's known limits on real processes.

**How it shows.** With five servers, one replica dies, and the shard serves on for 8 s. Then both witnesses, which hold none of its rows, die together. Every row is `UNAVAILABLE`, and `stop` exits 75. With three servers and no witnesses, the same two replicas serve.

**Cause.** Every commit, read and election needs all voters or one witness (`WitnessQuorum`), however long the third voter has been dead. For simultaneous failures that is necessary: two replicas cannot tell them from a partition in which the third recovers from the witnesses and one old disk.

**Proposed fix,** not tried. While a voter is revoked and a witness still answers, commit a membership without witnesses, and add them again when the third replica is usable. That needs a check in `recovery.pml`. Meanwhile the shard would lose the witnesses' report of two old disks.

**Test.** `WitnessOutageTest.shardServesIfBothWitnessesFailLongAfterAReplica`, expected to fail.

**Way out.** Start one of the three servers, or give them up with `recover --lost-nodes`.
