# Verification records

## Problem

The nightly `verify` read every layer again, and `prune` read a whole full backup about once a month, on one machine. At 2% of changes a night, 98% of that reading repeated the night before.

## Options

Compared by reasoning.

| Option | Verdict |
|---|---|
| Records in the coordinator's log | `verify` and `prune` must work without a cluster, and outlive it. |
| One record for each layer | Workers would have to merge their results, and an interrupted verification would leave nothing. |
| **One small file beside each part** | Chosen. Each worker writes its own, a prune deletes it with the part, and release 0.6.2 ignores it. It costs one request for each part. |
| A share of the old layers at each `verify --new` | With a backup every 5 minutes, the cost would depend on how often it runs. |
| **Records expire** | Chosen. After 15 to 30 days, by the part's hash, so a full backup does not fall due in one night. `verify --new` and `prune` use the same rule. |

A full `verify` merges the layers, and skips whatever lies below a part that is not incremental. So it records only the layers down to the first with such a part, and only after every item has succeeded.
It cannot tell which part a damaged block belongs to, so it then deletes all records of the backup.

`prune` first tries the newest backup, whose records the nightly run keeps current. Beginning with the oldest, as its reading does, would have read a superseded chain once its records had expired.

## Cost

A prune now trusts a reading of up to 30 days ago. Before, it trusted no earlier one, but never read the layers that the deleted backups shared.

## A prune without records

One server read the kept backup. With 4,000 shards it had not finished after 2 minutes, and 100 TB would take days. Completing a backup that had failed after its commit likewise checked every file on one server.

| Option | Verdict |
|---|---|
| Run `verify --new` on the newest backup before each plan | It reads layers that the deleted backups share, and leaves the other cases to one server: a damaged newest backup, and earlier histories. |
| Predict the layers that the plan will need, as the check of the files did | The prediction repeats the plan's rules, and the plan did the work itself wherever the two differed. |
| **The plan reads no layer, and names the check that it lacks** | Chosen. It assumes unknown layers to be intact and collects them. If there are any, its result is dropped, the servers share the check, and it runs again. `prepare_backup` does the same. |

Files and records are checked first, and rows are read only if no kept backup has records. The reading is that of `verify --new`, on the same threads and under `--server-rate`. It writes records, so a failover or an abort loses only the parts in progress.
A plan ignores the backups that are published after its first run. Otherwise a schedule could add layers for ever.

Six servers on an overloaded machine read 4,000 parts of 2,000 shards and deleted two backups in 7 s. One server still deletes the files. It also checks a pending backup that was never assembled, which only 0.6.2 or a lost history leaves.

My first fake of the repository had every simulated prune read rows, also after a verification. The prunes then took longer, their duty cycle spaced them out, and a schedule kept four backups where its test allows three.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

### List, prune and verify

These need no cluster. Given one, by `--cluster` or `SHARDFENCE_CLUSTER`, `verify`, `merge` and `prune` run as jobs on its servers, and their JSON has `job`. They do the same work in their own process
with `--local`, and also, after a notice, if the coordinators do not answer within 5 s, the repository is another cluster's or read-only, or the servers cannot use it. With `--id` they exit 75 if the coordinators do not answer, because that job may have been aborted. `--backup ID` selects a backup, by default the newest.

| Command | Does |
|---|---|
| `backup list --repository R` | Shows each backup, the bytes that it added, and the bytes of all the files that it needs. If a manifest is damaged, it names that file, shows the other backups and exits 3. |
| `backup prune --repository R --keep N [--delete ID,...]` | Deletes all but the newest N and the [protected backups](../../docs/operating/backup.md#protected-backups), and the files that none of those and no running backup needs. So space returns only once every kept backup has a later full or [merged](../../docs/operating/backup.md#layers-and-merges) layer in place of the old ones. It can be interrupted. |
| `verify --repository R [--quick]` | Reads every row, and exits 3 with the name of a missing, truncated, corrupt or foreign file. `--quick` checks only that the files exist and have their sizes. After a corrupt file, run `backup --full`. |
| `verify --repository R --new` | As `--quick`, and reads the files that have no current verification record. Its `row_count` counts the rows and deletes in those. |

Beside or in place of `--keep N`, `prune` takes these options. It keeps a backup if any of them selects it, and always the newest.

| Option | Keeps |
|---|---|
| `--keep-within 35d` | The backups that began at most that long before the newest, and the last one before that period. So `--as-of` works for all of it, and the first backup after a longer gap never replaces all earlier ones. |
| `--keep-daily N`, `--keep-monthly N`, `--keep-yearly N` | The last backup of each of the latest N days, months or years that have one, in UTC |

Every `verify` without `--quick` writes a **verification record** for each shard's part of each layer that it has read. A record expires after 15 to 30 days, depending on the part.
So a nightly `verify --new` reads that night's changes and about a twentieth of the older files, and finds damage to an old file within 30 days. A `verify` of every row that finds damage deletes the backup's records.

`prune` exits 3 and deletes nothing if a backup to keep lacks a file, if the record of an unfinished backup is damaged, or if it could delete the last intact backup.
For that it needs one backup to keep whose files, except those that every deleted backup needs too, have current records or are intact when it reads them. After `verify --new` it reads none. Otherwise the servers share the reading, and record it.
Damage that follows a record goes unnoticed until the record expires. So run `verify` without `--new` before a `prune` if you suspect the storage.

### Protected backups

`prune` keeps these in addition, and names them in a warning and in its JSON output at every run. `--delete ID,...` deletes them, but none of the newest N.
An id that no longer exists is ignored. The HTTP route has no such field. If the manifest of such a backup is damaged, the files of all backups before it stay too.

| Backups | JSON field | Kept until |
|---|---|---|
| The newest N of each earlier history, or all of it if those are damaged | `earlier_history_backups` | `--delete` |
| One that a restore has pinned | `restore_pins` | That restore's command sees it finish, or `restore --discard --repository R` ends it. If the command was closed, repeat it. After any other end, the loss of its cluster, or a new [history](../../docs/concepts/histories.md) of that cluster, until `--delete`. |

A backup begins a new **history**, with a warning, unless the shards' logs contain the cut of the newest backup.
So the backups of a recreated or rolled-back cluster never replace those that have its lost rows. The first backup after a restore into a new cluster of the same id also begins
a history, as does one that follows a damaged manifest or a backup of 0.5.0 or earlier, or that learns only after its start of another backup's cut. A shard remembers its last 1,024 leaders;
more than that between two backups also begin a history. The backups of 0.5.0 and earlier count as one history.

A restore **pins** its backup with a file in the repository, whose name has a random id of that restore. If it cannot write the pin, as in a read-only repository, it exits 3 before it changes the cluster.
To restore anyway, suspend `prune` and pass `--unpinned`.
