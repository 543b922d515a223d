# torn-2: A new manifest has no copy of its last page for a moment

Open. **Found by** the model that built the [manifest's marker](../decisions/manifest-tail.md#what-remains), by reading.

**How it shows.** RocksDB begins a new manifest, another thread appends to it before the marker is saved, and a power failure destroys that page. The [fault model](../../docs/concepts/faults.md#assumptions) allows that.
The start reports corruption. The node is then rebuilt, or exits if its groups have fewer than three replicas. Two compactions that end during a shutdown leave the same gap.

**Cause.** The marker names the old manifest, which RocksDB has deleted.

**Not fixed.** No fix was attempted. RocksJava has no hook between two appends, and a new manifest for each edit [costs too much](../decisions/manifest-tail.md#options).

**Test.** `TornManifestTest.appendToANewManifestBeforeItsMarkerLosesNoRow`, as an expected failure. It builds the files of that moment, and does not race for it.
