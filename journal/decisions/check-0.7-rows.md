# Check of the row checksums and the storage fixes of 0.7.0

A model that had not written these parts read them, and ran the following.

## Found

| Fault | State |
|---|---|
| Replica moves deleted the last replicas with a row that their source lacked | [Fixed](learner-comparison.md) |
| A learner became independent through a pass that did not compare it | Fixed with it. Found by reading; no test shows it alone. |
| A backup lacked a row that its uploader lacked | [Fixed](backup-confirmation.md) |
| An incremental backup kept a deleted row, if its uploader had lacked that row | Fixed with it |
| The repair of a replica never ends if the shard's leader reaches only one follower | [Open](../bugs/partition-1.md#one-replica-that-is-cut-off) |
| The manual's list of files with deleted values lacked `damaged/` and `discarded/`, and did not say that keys stay longer | Corrected |

## On real processes

One cluster of five servers with 40,484 keys, once in full and once through step 2. A writer recorded its `SET`s and `DEL`s during each move, and every key was compared with that record afterwards. No row was wrong.

1. Release 0.6.2 wrote binary values of 207 sizes from 0 to 1 MiB, before a backup, and 70 of them after it. All nodes were killed in the middle of a reshard, which the new build then committed.
2. `SET`, `GET` and `SET GET` of every size, on old and new rows.
3. A reshard while a follower of the donor was stopped by SIGSTOP. Two stops took 0.3 s and 1.1 s, with the command's start.
4. The removal of a server, and a clean scrub.
5. Three backups by the new build, each exported and compared. One ran beside the stopped follower.

## In the simulator

Seeds 1 to 200 passed with both fixes. Eight runs of 15 minutes cut one server's links to one, two or three others, with and without a hold. Two of them showed the open fault; all had right histories and settled after the links healed.

## Only read

No fault was found in these.

- `ChangeRing`: a slot names its index, and a copy's count of changes never goes back, so a stale slot ends a page and drops nothing.
- Retry records hold result codes and no value.
- `discarded/`: every step is a rename that the next start completes. A restart during the rebuild repeats the test for twice the free space, and so can delete it earlier than a running node would.
- The log's erasure, the shared write credit, and a value that ends like a trailer, which gets a real one after it.

Not tested: an erasure that is interrupted by a kill or a full disk, and the fixes of witness-1, sector-4, space-2, the idle hung disk, the cgroup limit and large blocks.
