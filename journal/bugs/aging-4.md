# aging-4: After 512 backups to one repository, the next one to another is full

**Found by** a model testing an aging cluster. One of 2,000 rows had changed, but the backup uploaded all, without a notice. At `--every 5m`, 512 backups take 43 hours. With 35 in between it was incremental.

**Cause.** Every backup raises the cluster's row version. `DeleteRecords` drops versions that are over 512 old, even without any record, although `BackupBases` means to keep a base for 8 days.

**Fix, in part.** From cluster version 9 only the versions that have records count toward the 512. An upload reads the last 512 versions and those older ones that have records, so its pages stay bounded. [field-15](field-15.md) added the notice.

**Still open.** A shard with a delete between every two backups loses the base after 512 of them, as before. Its backup is right, but full.

**Why the bound is needed.** A record's key begins with its version, so each version with records is a key range of its own. A move seeks in each for every range of chunks, and so does each step of the scrub. An upload reads a confirmed page of each.
A base lasts 8 days and `--every` may be 1 s, so without the bound there can be 691,200 of them. A build without it kept the base, at these costs on a loaded machine:

| Versions with records | 8 days of backups every | CPU time of one delete | Bytes in each checkpoint of the shard |
|---|---|---|---|
| 16 | 12 h | 0.7 µs | 100 |
| 512 | 23 min | 8 µs | 3,463 |
| 2,304 | 5 min | 37 µs | 16,009 |
| 11,520 | 1 min | 487 µs | 80,523 |

Running sums could remove the cost of a delete, but not the ranges. So a higher limit only moves the case, and the number of versions has to fall. These ways do that, by reasoning:

| Option | Why not |
|---|---|
| Record a delete under a later version, such as the next multiple of 8 | A backup in between would delete a key that was written again before its base. |
| Record it under an earlier version | The next backup to the frequent repository would miss it. |
| Rewrite old records into the oldest version | It is right for the oldest base, but not for one in between. One `min_version` no longer says what is complete, so moves, cuts and uploads need a list of gaps. The rewrite, of up to a sixteenth of the shard, needs paced log entries. |

The last is a fix, but a new protocol, for the sake of one full upload of a shard.

**Tests.** `OldBackupBaseTest.baseInUseOutlastsManyBackupsWithoutADelete`. `baseInUseOutlastsManyBackupsWithDeletes` is expected to fail.

**Cost.** A deleted key can stay for the 8 days of a base, however many backups follow.
