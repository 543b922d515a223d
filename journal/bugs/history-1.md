# history-1 and history-2: a coordinator recovered from the other member of a past group of two

**Found by** a model testing changes of the coordinators.

- history-1: two of three coordinators were removed, and two added. The first then started with an old disk, and formed a second group with a removed one that still ran.
- history-2: a third voter was promoted just after the second had frozen. The first later lost its disk, recovered from the second, and the group lost a stop and an abort.

**Cause.** Of two voters, a recovery needs only the other's answer. That was meant to intersect every quorum of the next membership. But {c2} intersects neither {c1} nor {c1, c4}, and c2 need never receive the entry that makes the change.

**Fix.** Two coordinators first commit an entry that names the next voters (`RaftMembership.next_voters`). Both hold it, so the one answer shows it. A recovery whose best log ends with it also needs the answers of those voters,
or the [witnesses](core-3.md) if it would be the only one. `growth.pml` has the race `unannounced-change`.

| Option | Verdict |
|---|---|
| Witnesses whenever there are fewer than three voters | Two coordinators could not restart without servers, and each promotion would wait for the servers. |
| Also require every learner's answer | It misses a removal, and a learner that never starts would block every restart. |
| **Announce the change** | Chosen. Only a recovery between the two entries waits for more. |

**Shards.** A group that began with two voters is outside the promise about wrong disks, and no shard shrinks to two: a replacement adds its voter first.

**Cost.** One more commit in such a change. If the third coordinator dies between the two entries, a restart waits for it, or for `recover --trust-disks`.

**Test.** `SoleCoordinatorTest.oldDiskFormsNoGroupWithARemovedCoordinator` and `emptyDiskDoesNotRecoverFromAPeerThatMissedTheThirdVoter`. The script of history-2 can no longer promote the third voter beside the frozen one.
