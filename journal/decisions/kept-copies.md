# Copies that outlive a stop

**Problem.** With a stop every 4 s, 65 moves of 32 MiB committed nothing in 8 stops, while each recipient wrote 4 GiB. A stop ended each copy with its move.

**Decision.** A stop still aborts the move, and the copy stays listed without one, as a reshard's always did. Shards needed no change.

| Question | Options | Choice |
|---|---|---|
| How do old log entries keep their effect? | A version in each entry; a new kind of `Stop`; a flag in `OpenMove` | The flag. It is per copy, so a log with both kinds needs no other rule. |
| Who enforces the budget? | The `Stop` action; the leader | The leader, with `DropCopy`. Staged sizes are in reports, not in the log, and the stop stays one short step. |
| Wait for a shard's report before resuming? | Yes; no | No. A new leader would wait a round trip, and a silent shard would need a second timeout. Its move stalls, and that drops the copy. |
| May another move take a kept chunk? | Yes, dropping the copy; no | No. The donor's record of changes is complete only while it owns the chunk. |

The budget, an hour and 4 GiB for each recipient, is a judgement and not a measurement: a backup's hold is far shorter, and 4 GiB is 64 full chunks.

**Receipts have no checksum in the model any more.** With one, `kept-copy-misses-writes` would only refuse the commit. Without, it loses a write, as the code would.

**A wrong guess.** The simulator's last check, that a stopped cluster holds no copy, was expected to pass, because it stops a balanced cluster. Seed 65
had a move open at that stop. The check is unchanged; the run now finishes such copies first.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/concepts/balancer.md) has the outline.

A nightly stop should not waste the copying that was in progress. A stop or a `job pause` aborts the undecided moves, but their staged rows stay. `start` or `job resume` continues those copies before it
begins others. A kept copy is in no backup, and freezes nothing.

| A copy of the balancer or of a drain is dropped | When |
|---|---|
| By age | It has had no move for an hour |
| By size | Older kept copies and this one exceed 4 GiB on its recipient |
| As obsolete | A reshard covers its chunk, one of its shards begins to drain, its job is aborted, or a restore or a large import begins |

A reshard keeps its copies until it ends.
