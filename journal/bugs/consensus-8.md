# consensus-8: An old disk beside a store replacement lost writes, and their only copy

**Found by.** A model testing consensus and storage on real processes.

**How it showed.** The group resumed by itself without 1,000 rows, `health` exited 0, and `damaged/` was deleted.

**Cause.** The emptied replica recovered from two outdated logs, and nothing compared them with `damaged/`.

**Fix.** The last committed entry in `damaged/` is a floor of the recovery and of the offer that permits the deletion. See [the design](../decisions/store-replacement.md#what-damaged-stores-prove).

**What failed.** The report's floor, the last log position, stops a group with one wrong disk.

**Cost.** The commit index is saved with each sync.

**Tests.** `KeptStoresTest.oldDiskBesideKeptStoresMakesTheGroupWait`, and the race `kept-commit-ignored`.

## The remainder

An expected-failure case showed it on real processes. One replica is down, a write is acknowledged by the other two, and they lose power before either has recorded its commit. One returns with an old disk, the other
with damaged stores. The group resumes without the write. That is two wrong disks, which [the guarantees](../../docs/concepts/guarantees.md) exclude.

The three disks are then exactly those of a power cut in which the write had reached only the leader and was never acknowledged, beside **one** wrong disk. No rule can tell the two apart.
The first fix resumed in both. Now both wait, because a wait costs only time.

| Option | Verdict |
|---|---|
| Always wait for every entry of the kept log | It also stops a group whose other replicas are known to be current (`kept-log-is-floor`). |
| **Wait for them, unless the answers of recovered peers and of granted shutdown tokens suffice by themselves** | Chosen |
| Take the last readable entry for the end | The damage may cover the write itself (`unreadable-suffix-ignored`). A lost record makes the end of every group unknown, until a later entry or declaration of that group. |
| Acknowledge only after a quorum has synced the commit index | Not built. A second round trip and sync for every write, and damage to that record loses the write all the same. |
| Copy the kept suffix into the new log, and let that node lead | Not built. It helps only if those records are readable, and is a new recovery protocol. |

Positions compare by term first, so peers that have elected a leader since pass a readable end at once.

**The deletion.** An offer released `damaged/` once it had the kept commit index, so a lagging follower sufficed (`lagging-copy-releases-stores`). It must now reach the kept log's end, or the floor of the recovery.

**Cost.** A group of three waits for `recover --trust-disks` if one store is damaged, a peer has restarted without a token, and the damaged log is longer than the peers' or its end is unknown. Damage in the newest segment hides the end
of every group that was idle since. `damaged/` is then renamed instead of deleted. The write path is unchanged.
On real processes, all nodes were killed and the newest segment of one server, or of one coordinator, was halved. Its groups waited, `status` named the remedy, and after that command all 300 rows were read.

**Limit.** By reading: an old disk's token is still granted if no later start of that server ever reached the coordinators. An old disk beside an *empty* one remains outside the guarantees.

**Tests.** `KeptStoresTest.oldDiskMakesTheGroupWaitForAnEntryWhoseCommitWasNotSaved` and `keptLogIsNoFloorBesideCurrentDisks`, `SegmentedLogStoreTest.damageHidesTheEndOfEachLogWithoutALaterEntry`, and the race `kept-suffix-ignored`.

**Changed tests.** Each required the availability that the fix gives up.

- `uncommittedEntriesOfKeptStoresAreNoFloor` became `uncommittedEntriesOfKeptStoresBesideCrashedPeersNeedTrustAndAreArchived`, and the model's `GroupResumes` excepts that wait.
- The simulator's operator moves `damaged/` away from a node that reports this wait twice, 2 s apart. That leaves one empty disk, so no safety check is waived. On nodes with even ids, lasting corruption hides the log's end.
- `StoreReplacementTest.damagedLogIsKeptUntilAPeerHasTheRows` waits until the server whose log it damages leads its shard, and kills it first, so that it wins no election just before.
