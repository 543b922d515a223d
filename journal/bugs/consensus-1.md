# consensus-1: One flipped bit in a MANIFEST lost acknowledged writes

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** After a clean shutdown and a flipped length field, 1,001 of 1,001 writes were gone without a warning. With one replica, 400 of 400.

**Cause.** RocksDB took the record for a torn tail, opened an earlier state and deleted the later table files. `RaftLog.restore` then discarded the intact log, and the replica resumed on its shutdown token.

**Fix.** A start throws before any write if a state is older than its log, so the stores move to `damaged/` with their token, or the node exits. `ManifestCheck` finds a wrong length by its checksum before RocksDB deletes anything. The opposite case, table files without any log segment, is corruption too; it used to delete every replica as removed.

**What failed.** The report held that no crash leaves such a state. Two do: a removal whose state is flushed before its log is synced, and the snapshot that replaces a diverged log. The first now leaves a `removed` checkpoint until that sync, and the second is told by its term.

**Cost.** One sync for each removed replica. A truncated MANIFEST is still found only after RocksDB has deleted the later files.

**Tests.** `KeptStoresTest.stateThatIsOlderThanItsLogStopsTheStartAndLeavesTheLog`, `ReplacedStoresTest`, and the model's race `outdated-state-wins`.
