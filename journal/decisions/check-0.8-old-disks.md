# Check of four fixes of old disks and restored volumes

A model that had not written them attacked 3774f49e9 ([arrivals-1](../bugs/arrivals-1.md)), feec5fb50 ([known-35](../bugs/known-35.md)), fdff3f1fc ([volumes-4](../bugs/volumes-4.md)) and fc98b085b ([quorum-1](../bugs/quorum-1.md))
on real processes. Each case that held ran once, and no time was judged.

## Finds

| Id | What | New |
|---|---|---|
| [resume-1](../bugs/resume-1.md) | A volume that is put back a second time loses acknowledged writes. | No, 0.7.0 does it too |
| [resume-2](../bugs/resume-2.md) | After a power cut, `status` calls the cluster new and hides the remedy. | With 252a51241 |
| [resume-3](../bugs/resume-3.md) | `recover --lost-nodes` on a node of 0.7.0 cannot end an upgraded leader's wait. | With 3774f49e9 |

## What held

| Case | Result |
|---|---|
| A power cut after a restore that a server missed, with coordinators of 0.7.0 | All rows were served, also after a rollback to 0.7.0. |
| The same with a late coordinator too, and one coordinator and one server of 0.7.0 that were not late | The same. |
| The same with all servers of 0.7.0 | Nothing was served until `restore --volumes` was repeated, and nothing was lost. That is known-35, whose fix the late node needs. |
| Shards of one replica restart while another shard is down: alone, with the coordinators, and in a cold start | They served. |
| `recover --trust-disks` beside a shard whose only replica is empty, or damaged | Nothing was served, and `status` named the remedy. After `recover --lost-nodes` the other shards served. |
| Giving up a shard whose two empty replicas keep running, also with servers of 0.7.0 | The continued shard served. |
| A server with the marker of an open or a closed window, beside continued witness shards | All rows were served after the manual's commands. |
| A restored sole coordinator with a later cluster file, and a cold start | All rows were served. |
| The first cases of arrivals-1 and quorum-1 | No stale row. |

## Proofs

| Proof | Verdict |
|---|---|
| [known-3](../bugs/known-3.md#no-fix-exists) | Holds for a shard without commit witnesses, which suffices to rule out a general fix. With them, a witness records w and keeps that record in F but not in R, so the disks differ. The proof does not cover that. |
| [disks-2](../bugs/disks-2.md) | Holds, for a writer that talks directly to those machines and a reader that knows nothing of it. |
| [arrivals-1](../bugs/arrivals-1.md#limit) | Holds, given that a current donor must serve once its peer is given up. |

## Changed tests

| Test | Verdict |
|---|---|
| `TrustedDonorTest.donorServesNoStaleRowOnceTheCoordinatorsReportTheirRollback` | Justified, because its setup needed the removed timeout. Its later assertions are unchanged, and it now also requires that the donor served before. |
| `TrustedDonorTest.donorServesNoStaleRowWhileTheRecipientsServersRunWithoutALeader` | Stricter: no longer expected to fail, and it requires every current row after the advice. |
| `DirectiveSenderTest` | As strict. The fixture passes the report on as `Leader` does, and no assertion changed. |
| `VolumeRestoreRun` | Stricter: a sole coordinator keeps the later cluster file again. |
| `VolumeMarkerTest` | Stricter: its expected failure is a plain assertion. |

The added tests use only fakes and simulated time, so they have no races. They passed.
