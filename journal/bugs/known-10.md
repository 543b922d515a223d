# known-10: one lost disk write made a leader answer "not found"

**Found by** a model that tested the known limits of 0.7.0 on processes.

**How it showed.** 12,000 rows of equal size moved twice. On the leader, 256 KiB of the ingested table file kept the bytes of the previous move's file, as after a lost write on a reused extent. Up to 217 rows read as "not found", `SET NX` overwrote them, and `health` passed.

**Cause.** The project's encoder wrote RocksDB's table format 5, whose block checksums cover only the block. So a block of another file, or of another offset, was valid.

**Fix.** `TableEncoder` writes format 6. Each checksum includes the block's offset and a random number of the file, and the footer has a checksum too. Moves, rebuilds, restores and imports all use that one encoder.
The other files that the project writes on a node already had such a binding: log records have their segment's salt, and RocksDB's own tables have format 7.

**No gate.** 0.7.0 has the same RocksDB, and its `BlockInput` reads format 6. Only the writer of a file uses the stricter `TableDecoder`. So the fix protects a cluster before its upgrade is finalized.
On processes, a server of 0.7.0 ingested such a file beside two upgraded ones. After a kill and a rollback of all three, 0.7.0 read every row, took a backup and scrubbed without a finding.

**Tests.** In `TableEncoderTest`, `blockOfAnotherFileFailsItsChecksum` and `blockAtAnotherOffsetFailsItsChecksum`, through RocksDB and through the project's reader. Both fail with format 5.

**Cost.** One addition for each block, and about 25 bytes for each file.

**Not covered.** Files that 0.7.0 wrote keep format 5 until a compaction rewrites them, and a rebuild may send such a file as it is. A row that faulty memory drops before it is encoded is still found only by a comparison.
