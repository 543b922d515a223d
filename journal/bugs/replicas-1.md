# replicas-1: one unreadable file of marks ended the server at every start

**Found by** a model that tested replication and storage, with a library that fails the reads of one file.

**How it showed.** Each start exited with `the state store failed: Input/output error`, which named no file. The server stayed down, although the file is only a hint for incremental backups.

**Cause.** `MarkFiles.loadMarks` deleted a file with wrong contents, but let a failed read through.

**Fix.** It treats both alike, and logs the file and the error. The next backup reads all rows of that shard. The node's other small files were checked for the same mistake: `identity.properties` had it, see [replicas-6](replicas-6.md). So had `unaudited-ID.json`, which a start now reports, skips and keeps.

**Tests.** `SkippedTablesTest.damagedMarksAreIgnored`, with an unreadable file, and `AuditOutboxTest`. Both fail without the fix.

**Cost.** None.
