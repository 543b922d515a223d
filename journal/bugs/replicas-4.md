# replicas-4: with five servers, a replica move left its shard without commit witnesses

**Found by** a model testing replicas.

**How it showed.** A replica moves, and a `stop` pauses the move. The shard had no commit witnesses for as long as the hold lasted. After a power cut that one replica's machine did not survive, the shard waited for that machine, and no row was readable.

**Cause.** The leader excluded all members and targets from its candidates, including the learner. That leaves one of five servers, and a shard has two witnesses or none.

**Fix.** If fewer than two of the usual candidates reply, the leader takes *temporary* ones, which are ranked against the present voters only and may include the learner. That also covers six servers of which one is down, and the removed voter at the end of a move.
When the learner is ready, the leader drops the temporary witnesses, and then promotes it. A pause, or a learner that fails, brings them back. No message or entry is new: a learner could already be a witness until the leader had replaced it.

A learner counts toward no quorum, so its disk counts once. `deep-learner-as-witness` of `commit_witnesses.pml` makes the two disks old together, and the race `voter-is-witness` shows why the promotion must wait.

| Rejected | Why |
|---|---|
| Only keep the witnesses that the shard had | One restart of the other witness during the hold would lose both for good. |
| Drop the witnesses while the learner is promotable | It is not promotable while it applies that very entry, so the leader would select it again, for ever. The leader remembers the ready learner instead. |
| One witness beside the four voters | It closes the remaining gap, but opens one as long: a zone with a voter and that witness would stop the shard. |

**Test.** `WitnessOutageTest.shardResumesWithoutOneMachineAfterAPowerCutDuringAReplicaMove`, and `LearnerWitnessTest`, of whose random faults 200 seeds passed once.

**Cost.** Among five servers a move takes up to two more membership entries. During the copy the shard pays for its witnesses as at any other time, and stops if a voter, the learner and the fifth server fail together.

**What remains.** From the entry that drops the witnesses to the one after the old voter's removal, the shard has none: four voters leave one server. That is a few commits and perhaps a handover, and no hold prolongs it.
