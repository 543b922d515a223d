# An old disk beside a store replacement lost writes, and their only copy

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** The group resumed by itself without 1,000 rows, `health` exited 0, and `damaged/` was deleted.

**Cause.** The emptied replica recovered from two outdated logs, and nothing compared them with `damaged/`.

**Fix.** The last committed entry in `damaged/` is a floor of the recovery and of the offer that permits the deletion. See [the design](store-replacement.md#what-damaged-stores-prove).

**What failed.** The report's floor, the last log position, stops a group with one wrong disk.

**Cost.** The commit index is saved with each sync. The last batch before the damage is still not covered beside a second wrong disk.

**Tests.** `KeptStoresTest.oldDiskBesideKeptStoresMakesTheGroupWait` and `uncommittedEntriesOfKeptStoresAreNoFloor`, and the race `kept-commit-ignored`.

## The remainder, which is open

The case `consensus-8` shows it on real processes. One replica is down, a write is acknowledged by the other two, and they lose power before either has recorded its commit. One returns with an old disk, the other
with damaged stores. The group resumes without the write. That is two wrong disks, which [the guarantees](../docs/guarantees.md) exclude.

The three disks are then exactly those of a power cut in which the write had reached only the leader and was never acknowledged, beside **one** wrong disk. There the group must resume. No rule can tell the two apart,
so a fix must resume *with* the entry in both. These options were weighed by reading; only the first exists, as a race of the model.

| Option | Verdict |
|---|---|
| Wait for every entry of the kept log | It stops a group with one wrong disk (`kept-log-is-floor`). |
| Acknowledge only after a quorum has synced the commit index | A second round trip and sync for every write. Damage to that last record loses the write all the same. |
| Copy the kept suffix into the new log, and let that node lead | It helps only if those records are readable. The node has no state, its entries may name table files in `damaged/`, and the peers would have to wait for it. That is a new recovery protocol. |

If the damage covers the entry itself, no disk has the write. So a fix can narrow this loss, but cannot remove it.
