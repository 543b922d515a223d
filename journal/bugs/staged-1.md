# staged-1: `health` flaps while a rebuilt replica has staged rows of a long reshard

Open. **Found by** a model that [checked](../decisions/check-0.8-staged-rows.md) the fix of [rows-2](rows-2.md), on real processes. It is new with that fix.

**How it shows.** A repair or `node remove` creates a replica of a reshard's recipient, and other moves of that shard commit before the reshard does.
After each of them the replica is compared again, and the shard has no spare meanwhile. No request failed, and every job and removal ended.

| Beside a throttled reshard, with a shard of 9 to 14 MiB on an overloaded machine | `health` failed | Before the fix |
|---|---|---|
| A repair, then a drain with about 380 commits | 7 of 50 s | 0 s |
| `node remove` during that drain | 7 of 50 s | 2 s, with 2.5 times the rows |
| A repair, then ten small reshards in 19 s | 55 of 70 requests | Not run |

Each figure is of one run. By reading, a comparison that takes longer than the interval between commits never counts.
On a large shard `health` then fails, and a learner waits for its promotion, until either the reshard or the other moves have ended.

**Cause.** `ReplicaOrigin.onEntryApplied` restores the inherited origin at the commit of any copy, also of an outgoing one or one that began after the rebuild. Such a commit makes no inherited row owned.

**Not fixed,** because the code was frozen for the release of 0.8.0. [rows-2](rows-2.md) says why it does not suffice to react only to the commits of inherited copies.

**Test.** `UncomparedRowsTest.commitOfALaterCopyLeavesARebuiltReplicaCompared`, expected to fail.
