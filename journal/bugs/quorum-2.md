# quorum-2: `recover --coordinators` did not begin under a leader change every 3 s

**Found by** a model [attacking the fixes of recovery](../decisions/check-0.8-departures.md). 0.7.0 has it too.

**How it showed.** Three rolled-back coordinators changed their leader every 3 s. The command exited 75 after 30 s, and advised stopping a coordinator of the recovering group.

**Cause.** Servers report each leader of the last 3 s, so that an election of another live group does not hide it. `Survey` excepted only the present leader, and took its predecessor for another group's.

**Fix.** `RecentLeaders` has the leaders that this replica has followed in those 3 s, and the survey excepts them too. Empty coordinators still except nobody.

| Rejected | Why |
|---|---|
| Except every member of the group | Coordinators on old disks have the node ids of the live group, so the guard would never hold. |
| A server forgets a leader that says it has stepped down | Another group would be invisible during its elections, and a killed leader says nothing. |

**Test.** `RecoveryUnderElectionsTest` recovers under a step-down every 2 and 3 s, and fails without the fix. It also checks that a node which the replica has not followed, or not for 3 s, prevents the recovery. The script exited 0 in 2 of 2 runs.

**Cost.** The guard compares node ids. It already missed another group's leader with the id of this group's leader, and now does so for 3 s after that term too. A server that hears a leader still stays with it.

**Limit.** By reading, the survey waits 5 s for a silent server within one term, so it then needs a term that long.
