# Check of the operator's tools

A model that wrote none of the code read the code of backups, and ran the tools at 575ce79d on real processes. S3 was a mock, and the machine had a load average of up to 230 on 32 cores.
It saw no lost or wrong row, no intact backup that failed to restore, and no prune of a needed file. It found seven smaller faults, which others then fixed: `custody-1.md` to `custody-7.md` in [bugs/](../bugs).

## Finds

Each repeated at least twice, and passed without its trigger. None was run on 0.7.0.

| Id | How it showed | Cause |
|---|---|---|
| custody-4 | `verify --backup` of an older backup finds a corrupt file that the newest shares. `backup_age_seconds` still counts the newest, and a prune exits 0 without a warning, although no backup can be restored. | `BackupActions.recordDamage` compares only ids. `PruneSelection` ignores a record of damage in a shared layer. |
| custody-6 | After `recover --coordinators` on an empty disk, a waiting `backup prune` exits 3, and then deletes backups. `backup` and `backup merge` also take effect after exit 3. | `JobWatcher` passes on the `not_found` of its poll, where the outcome is unknown. |
| custody-2 | `backup` and `verify` with a used `--id` print "added" and "verified" for a backup that was pruned since. Unlike other commands, they do not say that this is a recorded outcome. | They never ask whether the job had ended before its submission. |
| custody-1 | After 1,060 leader changes of one shard, the next backup is full and begins a new history. `export` without `--backup` then exits 3, and a prune keeps the earlier backup. | `ShardHistory` keeps 1,024 leaderships, and a forgotten one looks like a rollback. |
| custody-3 | `restore DIR` prints "verified" and no warning for files that `verify DIR` rejects as unconfirmed. | Only `VerifyCommand` reads the markers. |
| custody-7 | A local `verify` of 32 layers of 1 MiB values runs out of heap with the default of a 2 GiB machine. The job passes, and so does a restore with a heap of 512 MiB. | It runs 16 merges at once, and each holds blocks of every layer. |
| custody-5 | A `node replace` that waits for a paused backup has no `waiting_for`. Only `status` names the backup. | `NodeRemovals.explainWait` lacks that case. |

These statements of [backup.md](../../docs/operating/backup.md) are false or incomplete too:

| Statement | Seen |
|---|---|
| If a schedule's first backup fails, the command fails too. | It exits 0 at the cut, also if the uploads then fail. |
| A prune deletes nothing if all newer backups to keep are damaged. | It deletes those that share the corrupt file. |
| A replica keeps its pinned rows through restarts. | Not before the upgrade is finalized. A rolling upgrade cost a running backup its cut. |

## Jobs under a leader change every 3 s

Each recorded writer sends one write at a time, so a backup must equal a prefix of its writes that ends near the cut.

| Run | Result |
|---|---|
| An encrypted backup of 128 shards, slowed to 15 minutes 51 s by the store, with two writers, 322 step-downs and a rolling restart of all seven nodes | It kept its first cut. Its restore into another layout had exactly the 49,947 rows of that cut. The next backup was exact too, and no checkpoint stayed. |
| Under two writers and `--server-rate`: an import (60 s), a verification (87 s), a reshard (438 s), a merge (120 s), a drain (322 s), a prune (133 s), a split and a scrub | All ended, and the four backups between them were exact. |
| A restore at 300 KiB/s | The script ended the first run at its limit of 500 s, with half of the chunks loaded, for no known cause but the overload. A later run of a similar size was exact after 303 s, and took 323 s without leader changes. |

## The upgrade from 0.7.0

The real 0.7.0 wrote five backups with a merge to an encrypted repository, and began a job that the store slowed. All six nodes were then upgraded, rolled back and upgraded again, and the upgrade was finalized.
Afterwards both releases' commands exported every remaining backup. Except after the restore, each had first added a backup, and the new release had pruned.

| Job | Result |
|---|---|
| Verification, merge, restore | Each ran through the rollback and the finalization, and exited 0. All rows were exact. |
| Backup | It took one new cut, and ended during the rollback. All rows were exact. |
| Prune | It ended during the first upgrade. All rows were exact. |
| Schedule, every 2 s | It went on throughout. In the first run one backup differed from the script's last rows, but its cut lay among the last writes. The script now compares only later cuts, and all four of the second run were exact. |

## Other runs

| Run | Result |
|---|---|
| 50 backups to two repositories, between restores into the emptied cluster (11 of them to be discarded, and 6 abandoned), 5 imports, 11 reshards and 6 merges | Each equalled the model. No import was aborted in time, and only one reshard. |
| A paused backup with a saved cut, through a split, the replacement of one server, and a crash of the last two servers with the cut | It kept its cut, and it and the next backup were exact. A second replacement waited for it. |
| `recover --coordinators` on an empty disk while a merge wrote its files, a merge and a backup were being published, and a prune deleted | Every listed backup stayed exact. The lost jobs' markers stay in the repository. |
| Empty, binary and 1,024-byte keys, values of 0 bytes and 1 MiB, and a tag of 40,000 rows | Exports, selections, the undo of an accident, imports and restores of both kinds were exact. Exports were also exact in the C locale. |
| The manual's nightly script, corrupt files, `--abandon`, `--discard` and a read-only store | As documented, except as above |
| With credentials: keys, a schedule that replaced a damaged backup, `snapshot`, `--new-repository` and `allowed_repositories` | As documented. After its first jobs had failed, that schedule pruned nothing for 75 s, probably by its limit of a tenth of the time. |

## Growth

Each cell has the CPU seconds and the peak resident MiB of one run. Those of a job are the nodes' total time, and the largest node's peak since its start. A command's start takes about 0.6 s and 120 MiB.
The runs with layers had 24 shards, and a heap of 256 MiB for the command. A schedule took the other backups, of 3 shards and under 2,000 rows.

| Command | 3 layers, 21 MiB of rows | 30 layers, 181 MiB | 102 backups | 1,002 backups |
|---|---|---|---|---|
| `export` | 1.2, 184 | 3.9, 350 | 0.6, 128 | 0.7, 132 |
| `verify`, local | 1.4, 213 | Exit 1. With the default heap, 4.5 s. | 0.8, 141 | 1.1, 145 |
| `verify`, job | 1.6, 305 | 4.8, 469 | 0.7, 271 | 0.3, 329 |
| `backup merge --all`, local | 1.6, 291 | 4.4, 368 | 0.7, 142 | 0.8, 145 |
| `backup prune` of one backup, job | 0.9, 304 | 1.4, 471 | 1.1, 275 | 1.4, 353 |
| `backup prune --keep 1`, local | 1.0, 134 | 1.7, 153 | 1.1, 143 | 2.2, 177 |
| `restore`, job | 8.0, 248 | 13.2, 464 | 6.0, 247 | 4.0, 244 |

Nothing grew faster than the work. Fixed costs dominate the small runs, so they would hide a small quadratic term.

Not run: volume snapshots, clones, hung mounts, wrong clocks, the HTTP routes, an import during the upgrade, a real S3 server, and more than 32 layers.
