# The coordinator log is the only commit point

## Problem

A move involves three replicated groups. Stop and abort must answer truthfully while the coordinator's leader changes
every few seconds, so there must be one place at which "committed" and "stopped" are ordered.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| Store the mode, then wait for the leader's current round | MongoDB's `Balancer::joinCurrentRound` waits on the in-memory fields `_inBalancerRound` and `_numBalancerRounds`. A new leader has no round, although moves may be in flight. Our switches of that shape, `stop-without-drain` and `volatile-stop`, break `NoCommitAfterStop`. | rejected |
| A new leader rediscovers moves by asking the shards | Reasoning: one silent shard makes it either wait for ever or guess. `memory-only-drain` models the guess and breaks `SnapshotsAreComplete`. | rejected |
| The donor or the recipient decides | Reasoning: a stop would then have to reach every shard, and not only those of committed moves. | rejected |
| A lock that every move transaction checks | FoundationDB's `checkMoveKeysLock` reads the lock's owner inside the transaction and throws on a conflict. It needs transactions that span the ownership metadata. | the closest; a single log gives the same order |
| Holds, aborts and commits are entries of one log, checked when applied | Holds in every search of `docs/internals/model.md`. | chosen |

## What the log alone does not give

Each of these was removed in the model, and each removal broke a property.

| Removed | Switch | Broken |
|---|---|---|
| The wait until both shards have applied a committed move | `ack-before-apply` | `SnapshotsAreComplete`: no snapshot claims the chunk |
| The term fence on shards | `no-term-fence` | `NoLostWrite`: an old list unfreezes the donor |
| The sequence within a term | `cancel-overtakes-start` | `NoOrphanedCopy` |
| A freeze that only the coordinator ends | `unfreeze-on-timeout`, `volatile-freeze` | `NoLostWrite`, `SingleOwner` |

## Cost

A donor stays frozen while the coordinator has no leader, because only the log knows whether the move committed. That
costs the availability of the frozen chunks for the length of an election.
