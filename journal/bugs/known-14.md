# known-14: a scrub did not compare delete records

**Found by** a model that turned the project's recorded faults into tests.

**How it showed.** One replica lacked the record of a delete since the last backup. A requested scrub ended without a finding. A [move](unconfirmed-delete-records.md) and a [backup](../decisions/backup-confirmation.md) compare the records of two replicas,
so that did no harm until the others were rebuilt from that one. Incremental backups then kept the deleted row.

**Cause.** The steps of a pass, and of a new replica's comparison, digested only the row table.

**Fix.** From cluster version 9, each step also hashes the delete records of its range. If the hashes differ, all replicas drop their records, and the shard's next backup is a full one.
They do the same if all voters are copies of one, because nothing can confirm the records then.

| Other option, by reasoning | Why not |
|---|---|
| Add the records to the rows' digest, and rebuild the outvoted replica | Without a majority the range's reads would fail, and no write of an operator could make the records equal. |
| One step for all records | They may take a sixteenth of the shard, and a step has 30 s. |

**Cost.** A step of a shard that has records reads them too, with one seek for each of their versions and owned ranges. Two overlapping rebuilds of a shard, or any rebuild in a shard of two replicas, make its next backup a full one.

**Limits.** A backup whose cut lies between the second rebuild and the first step after it can still build on wrong records. Staged copies are compared only once they are owned. Metadata, logs and the coordinators' state rest on the checksums of their blocks.
The model was not extended: the new outcome only discards data that a full backup does not need.

**Tests.** `DeleteRecordConfirmationTest.scrubFindsARecordThatOneReplicaLacks` and `recordThatTheSourceOfRebuildsLacksIsNeverSilentlyLost` fail without the fix. The first used to expect that the record is restored; it now expects that no replica allows an increment.
