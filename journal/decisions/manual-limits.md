# Limits that stood in for fixes

An audit of 0.5.0 found limits that were added to the manual after a run had failed. Each is now either removed by a fix, or a known issue with a failed attempt or a proof.

| The manual of 0.5.0 said | Now |
|---|---|
| A shard needs a backup if a replica missed a move and both other disks are lost. A disk is wrong until it has applied the recovered log. | [Fixed](../bugs/consensus-9.md) for a copy that never committed. The rest is [disks-1](../bugs/disks-1.md). |
| A server that is removed from a group and added again is a wrong disk. | [Fixed](suspicions-consensus.md). |
| `recover --trust-disks` deletes `damaged/`. | [Fixed](store-replacement.md): it is kept. |
| Empty the directory of a node that returns after `recover --trust-disks`. | [Fixed](diverged-logs.md): it is rebuilt. |
| Give `--full` after a restore of volumes or `recover --trust-disks`. | [Fixed](shard-history.md): each shard decides. |
| Check `health` before and after volume snapshots. | [Fixed](members-under-a-hold.md): `hold-while` exits 3. |
| Restore the last backup, and import the salvaged rows over it. | Replaced by [a procedure](../../docs/operating/scrub.md#salvage) that brings back no deleted row. |
| A lagging replica takes an unverified snapshot beside an absent voter. | Fixed: it [keeps its rows](../../docs/operating/scrub.md#limits) until the source is verified. |
| A closed connection's first commands, or those of a short pause, can run late. | [Fixed](../bugs/clients-5.md). A delay before the router is [wire-1](../bugs/wire-1.md), and a hidden close [wire-2](../bugs/wire-2.md). |
| A half-closed script's writes can fail, and `close_notify` loses replies. | Fixed: [clients-6](../bugs/clients-6.md), [clients-10](../bugs/clients-10.md). |
| A resent write is a second write. | [resend-1](../bugs/resend-1.md) |
| Promise 8 needs recovered replicas, so a group can wait with a majority up. | [Fixed](restart-beside-dead-voter.md) where a token or a revocation proves it safe. The rest is [stalls-7](../bugs/stalls-7.md). |
| The coordinators can lose a stop undetected. | [audit-10](../bugs/audit-10.md) |

## Contradictions

The same audit found twelve places where two pages disagreed. The verdicts are with the suspicions about [backups](suspicions-backup.md) (a hold's expiry, unknown outcomes, ids), the [coordinator](suspicions-coordinator.md#contradictions-in-the-manual)
(forecasts, the latency budget, promise 8, holds, the fault table), [consensus](suspicions-consensus.md) (rebuilding replicas, promise 9), the [listeners](suspicions-listeners.md) (the read-only token) and the [stores](suspicions-store.md) (failed log writes).
