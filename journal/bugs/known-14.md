# known-14: a scrub compares only owned rows

**Found by** a model that turned the project's recorded faults into tests.

**Open.**

**How it shows.** One replica lacks the record of a delete since the last backup. A requested scrub ends, and the replica still lacks it.

**Cause.** `ScrubScan` digests the owned extents of the row table. By reading, staged copies, metadata, logs and the coordinators' state are not compared either. They rest on the checksums of their blocks.

**Effect.** A [move](unconfirmed-delete-records.md) and a [backup](../decisions/backup-confirmation.md) compare the delete records of two replicas, so one wrong replica does no harm. By reading, if the others are rebuilt from it first,
no comparison sees a difference, and incremental backups keep the deleted row.

**Proposed fix.** Digest each extent's delete records after its rows, from a new cluster version. After a difference, raise the lowest complete version, so that the next backup is a full one.

**Way out.** Take `backup --full` after replicas were rebuilt.

**Test.** `DeleteRecordConfirmationTest.scrubFindsARecordThatOneReplicaLacks`, expected to fail: the leader has one record of two after the scrub. The other kinds of state have no test.
