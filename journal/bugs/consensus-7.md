# consensus-7: A lagging replica discarded the last good copy of rows

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** Beside a dead voter, a replica deleted its rows for a source with an unread damaged block. `salvage` lacked 2 to 6 of 2,500 rows.

**Cause.** The source's verification was skipped while a voter was down, because the group acknowledged no write until the receiver had taken an offer.

**Fix.** The receiver advances its log at once, and keeps its rows, readable by `salvage`, until a verified offer. See [the design](../decisions/store-replacement.md#advancing-the-log-without-the-rows).

**Cost.** Such a rebuild begins only after one read of the whole shard on its source.

**Tests.** `SnapshotTest.laggingReplicaAcknowledgesWritesAndKeepsItsRowsUntilItsSourceIsVerified`, `ScrubTest.laggingReplicaKeepsItsRowsForASalvageIfItsOnlySourceIsDamaged`, and the race `absent-voter-skips-verification`.
