# known-34: a server that missed two coordinator recoveries never rejoined

**Found by** the simulator, in seed 52,000,268 of `CoordinatorLossRun`. It was a limit in the manual, and a model then showed it on processes.

**How it showed.** The peers refused the server until its disk was emptied, which discarded a replica of every shard just after a disaster.

**Cause.** A history named only its parent.

**Fix.** A history has two lists of up to 32 earlier ancestors: those from which only coordinator recoveries lead to it, and those behind a restore of volumes. A server follows a history that has its own in the first list.
One in the second list ends its verification, as the child of a restore did before.

Each node derives the lists from its own history when it adopts a child, and takes longer ones from its peers. Logging them would have changed two entries, needed cluster version 9, and left a cluster at 8 without the fix.
They are optional keys of `identity.properties` and optional fields of the handshake, which 0.7.0 ignores.

**Tests.** `AncestorHistoryTest` and `HistoriesTest`. `CoordinatorLossRun` no longer empties such a server, and seed 52,000,268 passes.

**Cost.** Up to 520 bytes in a hello. Recoveries that only nodes of 0.7.0 saw are missing from the lists.
