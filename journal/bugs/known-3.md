# known-3: one unrestored server beside the volumes of a plain stop

**Found by** a model checking volume restores, and reproduced by one testing the known faults. It is fixed only in part.

**How it showed.** Volumes were copied under a plain `stop`, and all but one server's were put back. Of 200 rows, 103 had a discarded value and 57 failed, and four chunks had two owners. `restore --volumes --unmarked` exited 0,
although the coordinators had logged a rollback.

**Cause.** The command ignored that evidence. And before the command, nothing on such a volume says that it was restored.

**Fixed.** The command is refused, and begins no history, once a rollback is logged. The evidence can also come later, so the OK waits until every shard has accepted a directive of the new history, and a rollback turns it into a refusal.
With `--accept-data-loss` the OK does not wait, but the command line checks again when the shards serve.

**Open: discarded rows are served until an operator acts.** Two replicas on old disks beside a current one are an ordinary fault, in which the later value is the right one and must win. Only the operator's intent differs.

| Option | Verdict |
|---|---|
| A plain stop writes markers and waits | A stop would wait for 400 disks. |
| It writes them without waiting | The first snapshots would lack them, and a power cut under any hold would need an operator. |
| Serve nothing once a rollback is logged | Coordinators on old disks would take down every row, although the shards are right. A server that was never stopped also serves before the rollback is known. |

These were judged by reading, and none was built. An unrestored server whose shards have seen no later decision leaves no evidence at all.

**Tests.** Two refusals in `VolumeOutcomeTest`. Its `unrestoredServerServesNoDiscardedRowBesideUnmarkedVolumes` is expected to fail.

**Cost.** Over HTTP, the OK of an unmarked restore comes only when every shard has a leader. Volumes from different stops, which the command used to accept, go straight to `recover --coordinators`.
