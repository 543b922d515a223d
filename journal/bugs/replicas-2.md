# replicas-2: a torn page of RocksDB's manifest lost a whole shard

**Found by** a model that tested replication and storage. A preloaded library held each replica's sync of the manifest, and the page of that append was then zeroed, which the fault model allows.

**How it showed.** No store opened. All three replicas moved their stores to `damaged/`, 0 of 200 rows were readable, and `recover --trust-disks` exited 3.

**Cause.** RocksDB appends in place, so the torn page also held synced records. [torn-1](torn-1.md) had left that to a rebuild, but one power cut reaches several replicas.

**Fix.** `ManifestMarker` keeps a copy of the manifest's last page, and a start restores it. See [the decision](../decisions/manifest-tail.md), which also has the cost and what remains.

**Tests.** `TornManifestTest` tears the page after a flush, a start, a compaction and the unlinking of a range, and with a torn slot. All its cases fail without the fix.

**Changed tests.** The manifests of `ReplacedStoresTest` and `ManifestMarkerTest` have one page, whose damage is now repaired. The former deletes the copy first, and expects the same errors. The latter expects the repair, and the error for a directory of 0.7.0.

**Wrong guess.** The listener was thought to see every compaction. One that ends while the database closes calls none, and a test then returned to a manifest that named deleted files. The marker is now saved after the closing too.
