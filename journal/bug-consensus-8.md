# An old disk beside a store replacement lost writes, and their only copy

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** The group resumed by itself without 1,000 rows, `health` exited 0, and `damaged/` was deleted.

**Cause.** The emptied replica recovered from two outdated logs, and nothing compared them with `damaged/`.

**Fix.** The last committed entry in `damaged/` is a floor of the recovery and of the offer that permits the deletion. See [the design](store-replacement.md#what-damaged-stores-prove).

**What failed.** The report's floor, the last log position, stops a group with one wrong disk.

**Cost.** The commit index is saved with each sync. The last batch before the damage is still not covered beside a second wrong disk.

**Tests.** `KeptStoresTest.oldDiskBesideKeptStoresMakesTheGroupWait` and `uncommittedEntriesOfKeptStoresAreNoFloor`, and the race `kept-commit-ignored`.
