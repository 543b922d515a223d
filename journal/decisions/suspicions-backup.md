# Suspicions about backups and the command line

A model checked each on 0.6.0.

| Suspicion | Verdict | Seen by |
|---|---|---|
| `execute` with `LOAD` or `REPLACE` guards only its first key | True: an abandoned batch was ordered only before later writes of that key. Only a restore sends batches, and once it has ended its token is refused in log order. Other clients now get `INVALID`. | Reading; `BatchedRestoreTest` checks the refusal |
| A cut S3 response is not always retried | True for a cut inside the status code, and for XML without a `Content-Length`. Both are now retried. | Running: two new faults of `S3StoreTest` |
| A macOS `._` file fails `verify DIR` | True, and fixed: such a file counts only if it begins as a snapshot does. | Running: `BackupSetTest` |
| A removed node's HTTP operation counts as ended | True, and [fixed](../bugs/removed-node-operation.md). | Running |
| Concurrent suites get the same ports | Possible, because nothing held a range between its choice and its nodes' start, or while they were down. A UDP socket on each block of 32 ports now does, for a process's last 8 ranges. It ends with the process, and needs no shared directory. | Reading; `PortsTest` |
| Rows are "not found" after `restore --abandon` | That is what the command is for, and its help and output say so. The rows that were not loaded are still in the backup. The alternative, a cluster that refuses everything, is the state that the operator asks to leave. | Reading |
| The same after a restore that 0.2.0 left unfinished | Cannot be fixed: 0.2.0 recorded no restore, so such a cluster looks like one whose users wrote those rows. | Reading |
| The operator token reaches any repository path | True, and granted by the manual, which now spells out the consequence. Confining it would be a new access control. | Reading |
| Replicas stamp different row versions after a restart | Fixed with [backup-11](../bugs/backup-11.md), whose `RowVersionsTest` restarts a replica after a lower version. | Reading |
| A mount is lost just before the manifest is written | Already fixed: the manifest is written between two reads of the header, and read back. `RepositoryFaultTest` unmounts at every store call. | Reading |
| `audit` into a full disk exits 0 | Already fixed for every command: it exits 1. | Running, into `/dev/full` |
| A signal during a backup's cut leaves pins | Already fixed: `BackupCut.runAttempt` collects the replicas however it ends. `RepositoryBackupTest.interruptedCutLeavesNoRowsPinned` covers it. | Reading |
| Parallel snapshots of 1,000 shards time out | Not reproduced then; see below. It was later [reproduced and fixed](../bugs/parallel-snapshots.md). | Running |
| The manual says that a hold never expires | Corrected: a backup's does, and one with `release_after_ms`. | Reading |
| The backup routes report an unknown outcome as `rejected` | Already fixed: it is `retryable`, with status 409. | Reading |
| Their ids are per node, and not every command has `--id` | The ids are recorded at the coordinators. The manual now names the commands that take none. | Reading |
| A recreated cluster's empty backup makes `prune --keep 1` delete the real one | True. `backup` now refuses a cluster that has no rows and did not take the newest backup. Once clients have written to it, its backups are [another history](../bugs/nights-5.md). | Running: `BackupAfterRollbackTest` |
| `prune` deletes the backup that an unfinished restore needs | True, and [fixed](../bugs/nights-4.md). | Running: `BackupAfterRollbackTest` |
| A backup does not check a row's stored position | True: the reader's binary search could then skip rows. An upload now fails unless its rows ascend by the positions of their keys, and another replica continues. The replica now also [checks each position itself](../bugs/memory-1.md). Only the scrub finds a row that has left its shard's chunks. | Reading; `PartWriterTest` |
| `node add --data-directory` accepts another node's directory | True for another spelling or a nested one, and now exit 2. Symbolic links on the node's host are not resolved. | Running: `MembershipCommandsTest` |
| A replayed `node remove --wait` never returns once the name is used again | True. It now waits only while the node of that name is leaving. | Reading; `MembershipCommandsTest` checks the fix |
| A token that is refused late gives `backup` exit 3, although the backup may exist | True, and now exit 75. It has no test. | Reading |
| A reply without a topology renews the lease of an HTTP operation | True, although no way to get such a reply is known. It now ends the node's own lease, and still does not count as the removal of another node. | Reading; `BackupOperationLogTest` |
| The cluster file's owner loses access when another user replaces it | True, also for its group and for the lock file, because only root can keep the owner. Both now get ACL entries, and the new group gains nothing. On a file system without ACLs the loss remains. | Running: `DurableFilesTest` |
| `export --key-file` without `--repository` is ignored | True, and now exit 2, because it suggests an encrypted output. | Running: `RestoreSafetyTest` |
| A damaged manifest of a pinned backup, or a damaged pin whose manifest is gone, stops every `prune` | True, and the error did not name the remedy, `--delete`. Such a backup now keeps the files of all backups up to its own, as in [last-1](../bugs/last-1.md), and the prune goes on. | Running: `CatalogTest` |
| The `finish` of an older backup replaces `last_backup` | True: the backup age was then too high. The later cut now stays. Cluster time never falls and bounds a cut's time, so a wrong `time_us` cannot block later backups. | Running: `BackupActionsTest` |
| The coordinator's record proves descent from a concurrent backup | True, and [fixed](../bugs/prune-1.md). | Running: `BackupAfterRollbackTest` |
| The manual says that a restore that 0.2.0 left unfinished resumes | False: the manual and the upgrade steps say that it exits 3 and must be repeated into an empty cluster. To the command it is a cluster with other rows. | Reading; `BackupRestoreTest` checks that refusal |
| Backups exit 75 at a round trip of 240 ms | True with the default `--max-pause`, as designed, and the manual now gives the value. Beside 16 writers, the default failed in its one run, and `1s` succeeded in 3 of 3 without a failed write. | Running, with all peer traffic delayed |

## Parallel snapshots

One Java client with the default timeout of 10 s downloaded all shards at once, about 475 MiB, while another kept 512 writes in flight. All processes were pinned to 4 cores of a busy machine.
Each size ran once, and both sets verified.

| Servers | Shards | Time | Failed downloads |
|---|---|---|---|
| 8 | 400 | 11 s | 0 |
| 20 | 1,000 | 31 s | 0 |

The shards were small, so few pages were requested ahead. By reading, large ones could still time out: 50 streams of 16 pages wait 12.5 s at the pacer's floor of 16 MiB/s, and
each repeated request is charged again. The streams halve their windows after one slow page, which should end that.
