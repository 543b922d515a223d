# consensus-4: A damaged `CURRENT` ended the node at every start

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** `cannot open .../state: ... MANIFEST-000115: No such file or directory`, although the node should have replaced its stores.

**Cause.** RocksDB reports a missing or unreadable MANIFEST as an I/O error, and only failed reads of table files counted as corruption.

**Fix.** A missing MANIFEST, and a failed read of it or of `CURRENT`, are corruption. A failed open is not, because that includes permissions and the descriptor limit. A damaged `identity.properties` still stops the node, since nothing then shows whose data it is.

**Cost.** A transient read error now moves the stores aside too. The node [takes them back](../decisions/store-replacement.md#what-damaged-stores-prove) if its groups wait.

**Tests.** `ReplacedStoresTest.missingManifestIsCorruption` and `unreadableManifestIsCorruption`.
