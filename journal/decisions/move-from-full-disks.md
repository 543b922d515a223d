# Moves away from full disks, and a review of six test changes

A model that wrote none of the changes did this work, in the simulator only.

## The dropped case

`FullDiskTest` once had a case in which a reshard frees a full follower. It failed after placement by disks (28b5928), and was dropped.

| Experiment | Result |
|---|---|
| The case as it was: one disk of 4 MiB among five of 1 TiB | `status` has no problem to show, because the coordinator has moved the replica. The guess was right. The case now asserts that. |
| The other disks have 8 MiB, so the replica stays | **The reshard copied nothing in 120 s.** |
| All three disks of the donor are nearly full; drain | It commits, because small chunks travel through the log. |
| The same; reshard | **It copied nothing in 120 s, and named no reason.** |

A large copy begins with an export to the donor's disk. If that did not fit, the sender retried for ever. The fake disk is harsher here than the real one, which lets
exports use all but half of the reserve. But a real disk below that, as when another program takes the space, has the same deadlock: only the move can free it.

| Option | Verdict |
|---|---|
| Give the fake the real margin | It would hide the deadlock, and a file of 1 MiB still exceeds the reserve of these disks. |
| Send rows through the log if the disk is nearly full | Tried. It fixed the three full disks, but not the leader with 8 MiB, which has room for writes and none for a file. |
| **Send rows if the first export does not fit** | Chosen. It needs no space on the donor. That copy is slower, and its rows reach the recipient's followers regardless of `--server-rate`. |
| Switch to rows in the middle of a scan | Not built. A chunk's size sample travels with the file that completes it, so a mixed chunk needs a change of protocol. Such a copy waits, and now says for what. |

## Other changes to tests

| Change | Verdict | Action |
|---|---|---|
| `LivenessPhase.finishKeptCopies` | Needed, since a stop keeps copies. Slightly weaker: it released the stop for any copy, also one whose move had failed to close under it. | It waits under the stop until no copy has a move. |
| `LivenessPhase.isBlockedByFaultyNode` | **Weaker.** Any faulty node, even a coordinator, excused any pending replica work, and `Quiescence` sees only changes that have begun. | Each line of pending work needs a changing shard with a faulty target, or must name a faulty node. |
| `LivenessPhase.removeRateIfItLimitsARebuild` | Valid. The rate is documented to bind rebuilds, the phase removed it later anyway, and no timeout changed. It acts only on that wait reason. | None |
| `FullSizeScenariosTest` drops kept copies | Needed, but weaker: the reshard of all chunks would also drop a copy that an aborted job had leaked. | It first asserts that only the balancer's copies remain, without moves. |
| `RestoreSeedsTest` runs 60 seeds, not 30 | Stricter on outcomes, since the first 30 remain. Each probe may be half as frequent, which is a measure of coverage and no promise. | None |
| `DataDirectoryTest` | As strict. The choice of log store is deleted, the lock and the refusal of a newer format remain, and `MigrationTest` covers the conversion of a RocksDB log. | None |
| The fake disk counts an ingested file once | Valid: `StoreWriter` ingests a hard link. After a crash or a copy of the disk it counts twice, which is harsher. | None |
| `FullDiskTest`'s follower cases run on three servers, not six | Valid: the replica cannot leave, and the assertions are the same. | Six servers are covered above. |
