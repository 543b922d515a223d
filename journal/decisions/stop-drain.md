# A stop's OK is recorded by the state machine, and requests follow the leader

## Problem

A stop is safe when every committed move has been applied by both of its shards. The leader may change between the stop and that
moment, every retry must get the identical outcome, and failover is the tail of the stop's latency.

## Options (compared by reasoning)

| Who decides that the drain is over | Cost |
|---|---|
| The leader, from its reports, with a separate entry for the OK | A third commit on the critical path, and a window in which a start races with that entry. |
| The leader, replying with no entry | The outcome and its time are lost at failover, so a retry could differ. |
| The state machine, in the step that closes the last awaited move | Chosen. A stop costs one commit, or two if a move is committed and unclosed. |

No move in its scope can commit once a drain has begun, so the awaited moves are fixed when the stop or abort is applied, and each
`CloseMove` removes one id. `--wait-cleanup` is not part of the recorded outcome: acknowledged lists belong to one term, so each
leader waits for its own.

A command is proposed ahead of the batch of its turn. A stop then aborts the moves whose commits are in that batch, and need not
wait for them.

## Requests during an election

Refusing a request while there is no leader would add the client's back-off to every failover. Instead the coordinator that received
a request keeps it until its timeout, and sends it to each new leader when Raft names one. Only that coordinator forwards, so
requests cannot circle. A step-down is the one request that is not idempotent: sent to each new leader, it would never end. It is
answered as soon as the leader differs from the one that it was first sent to.

## What went wrong

The simulator (seed 8) found that replicas listed a stop's aborted moves and blockers in different orders. The indexes of open and
committed moves kept insertion order, and a replica that restarted from a checkpoint had inserted them in copy order. No decision
depended on it. They are now sorted by move id.
