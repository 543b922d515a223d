# claim-2: a coordinator's volume that is put back a second time loses acknowledged commands

Open. By reading, 0.7.0 does it too. [resume-1](resume-1.md) names the case among its limits.

**Found by** a model [checking that fix](../decisions/check-0.8-marker-claims.md), in the simulator. It was not tried on processes.

**How it shows.** Coordinator 3 misses `restore --volumes`. The other two acknowledge a start and a stop. Coordinator 1 gets its volume a second time, and starts with coordinator 3. Coordinator 2 releases both, and fails before they have caught up.
The two elect a leader without the log since the restore. `health` then says that the coordinators have lost entries, also after coordinator 2 has returned. No row was lost, and `recover --coordinators` made the cluster healthy.

| Coordinator 2 | Coordinator 1 stops 0 to 200 ms after the restore | 500 to 3,000 ms after it |
|---|---|---|
| Keeps running | Healthy | Healthy |
| Is down when the others start | They wait for it | They wait for it |
| Fails just after its verdicts | **Entries are lost** | They wait for it |

**Cause.** Coordinators make no claim. Until the deletion of its marker is logged, `MarkerVerdicts.sendVerdict` takes each copy of the volume for restored, and its replica counts towards its own majority.

**Possible fix, not tried.** A coordinator that answers from a state with the logged restore could call any other coordinator outdated that the restore did not exclude, and whose marker lacks the acceptance. It needs a model first, because a coordinator can miss the acceptance without being excluded.

**Test.** `MissedVolumeRestoreTest.coordinatorVolumeThatComesBackAgainFormsNoMajorityWithTheLateOne`.
