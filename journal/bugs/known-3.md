# known-3: one unrestored server beside the volumes of a plain stop

**Found by** a model checking volume restores, and reproduced by one testing the known faults. It is fixed in part, and [the rest has no fix](#no-fix-exists).

**How it showed.** Volumes were copied under a plain `stop`, and all but one server's were put back. Of 200 rows, 103 had a discarded value and 57 failed, and four chunks had two owners. `restore --volumes --unmarked` exited 0,
although the coordinators had logged a rollback.

**Cause.** The command ignored that evidence. And before the command, nothing on such a volume says that it was restored.

**Fixed.** The command is refused, and begins no history, once a rollback is logged. The evidence can also come later, so the OK waits until every shard has accepted a directive of the new history, and a rollback turns it into a refusal.
With `--accept-data-loss` the OK does not wait, but the command line checks again when the shards serve.

## No fix exists

Discarded rows are still served until an operator acts. The proof assumes three things, which the manual promises:

- Two of three replicas acknowledge writes under a hold, also while the coordinators are down.
- One disk in a group may come back as any earlier copy of itself, and no acknowledged write is lost (promise 9).
- A power cut under a plain hold needs no operator.

It assumes nothing about what a `stop` writes, or how long it waits. A shard has the replicas Q, P and S. Both runs begin alike:

1. A plain `stop` returns. The coordinators and Q lose power, and every volume is copied.
2. P and S acknowledge a write w.
3. P loses power. S does too, or keeps running.

| | Run F, a fault | Run R, a restore |
|---|---|---|
| 4 | P gets its copy, and all start. | Every node but S gets its copy, and all start. |
| A read | Must return w, without an operator: only one disk is old. | Must not return w. |

The coordinators and Q have written nothing since their copies. So every disk has the same bytes in both runs, every process gets the same messages, and a read gets the same answer, which is wrong in one of them.
`restore --volumes --unmarked` cannot tell either, because R also looks like a complete restore in which S was copied last.

Markers escape this by giving up the third assumption: F then needs `recover --resume-history`. That is the choice between `stop` and `stop --volume-snapshots`.

| Option | Verdict |
|---|---|
| A plain stop writes markers, with or without waiting for them | If they park the nodes, F needs an operator. If they do not, R serves w. |
| Serve nothing once a rollback is logged | R logs none. It would help only where the coordinators have decided something after the snapshots, and not before they have met S. Coordinators on old disks would then take down every row, although the shards are right. |

Neither was built. The proof does not say that every such restore is undetectable: the command refuses those that show a rollback.

**Tests.** Two refusals in `VolumeOutcomeTest`. Its `unrestoredServerServesNoDiscardedRowBesideUnmarkedVolumes` is expected to fail. `UnmarkedVolumeAmbiguityTest` runs F and R, with S stopped and with S running. It checks that F loses nothing, and that both runs send the same messages at the same times.

**Cost.** Over HTTP, the OK of an unmarked restore comes only when every shard has a leader. Volumes from different stops, which the command used to accept, go straight to `recover --coordinators`.
