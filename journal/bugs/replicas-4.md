# replicas-4: with five servers, a replica move leaves its shard without commit witnesses

**Open.**

**Found by** a model testing replicas.

**How it shows.** A replica moves, and a `stop` pauses the move. The shard has no commit witnesses for as long as the hold lasts. After a power cut that one replica's machine does not survive, the shard waits for that machine, and no row is readable. Without the move it resumed after 10 s.

**Cause.** `WitnessReplicator.listCandidates` excludes all members and targets, including the learner. That leaves one of five servers, and `selectWitnesses` returns none if there are fewer than two. The learner is no voter, so its answer does not count in the recovery either.

**Proposed fix,** not tried. Let a target stay a witness until it is promoted, and then choose the replaced voter.

**Test.** `WitnessOutageTest.shardResumesWithoutOneMachineAfterAPowerCutDuringAReplicaMove`, expected to fail.

**Way out.** Start the missing server, or run `recover --trust-disks`. By reading, six servers leave two witnesses.
