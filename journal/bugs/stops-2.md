# stops-2, page-4: a stop that exits 75 was called safe to snapshot

**Found by** a model testing stops (`outcome`), and one testing the page (the page and `status`). A model that recorded clients' requests found the two leads at the end.

**How it showed.** With one shard down, `stop --volume-snapshots` exited 75 and no node had a marker. `outcome` said `ok` and `safe_to_snapshot: true`, and `status` and the page said "safe". A backup's own hold showed as safe too.

**Cause.** A stop has four waits: the drain, the witness shards, the cleanup and the markers. The last two existed only for a pending call. The query and the status each repeated the first two for themselves. The same was true of every
other command that waits for the shards: `abort --wait-cleanup`, the abort of an import, the steps of a restore, and `upgrade finalize`.

**Fix.**

- An outcome query passes the recorded command through the code that answers a retry (`RecordedCommands`), and answers with that wait's blockers after at most 500 ms.
- The leader does the same for each unfinished stop, so its window opens although the caller has timed out.
- `StopProgress` gives each hold in `status` its `acknowledged` and `unsafe_reason`. The command, the page and the metrics only show those.

| Option for the query | Verdict |
|---|---|
| Test that no list is unacknowledged | While other moves run, some list nearly always is, so the query would say `retryable` where a retry says `ok`. |
| Log the query as a retry | A reader could write to the log, and every poll would cost a commit. |
| **The retry's waits without its log entry** | Chosen |

**A cold start took the acknowledgement back.** Only the leader's memory knew that the witness shards had logged a stop. From cluster version 9 the leader logs, in its next tick of 50 ms, that the stop has finished. The hold then stays
`acknowledged`, and a retry does not repeat the cleanup. It is still not called safe until the witness shards have accepted the new leader, because a rolled-back log can lack the release. Logging before the reply would close the
50 ms, but add a commit to every stop.

**HTTP had 250 ms of margin** below the promised 30 s, and an overloaded node answered after 31.4 s. A command now times out after 27 s. No margin bounds a stall of the whole process.

**Tests.** `SnapshotSafetyTest`, `WebPageHoldsTest`, `RequestTimeoutsTest`.

**Cost.** One log entry after each stop's reply. An outcome query of a waiting command takes 500 ms. A client of 0.7.0 ignores `awaits_witnesses` beside `acknowledged`, so it may take a shard's snapshot before a new leader is confirmed.
