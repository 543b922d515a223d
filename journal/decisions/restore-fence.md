# A half-restored cluster must not answer

## Problem

After `kill -9` of a restore, 170 of 200 backed-up rows read as missing, `SET NX` on them succeeded, and the nightly script saved the
partial cluster. The only marker was a hold, which no shard knows of and any `start --hold restore` removes.

## Options

| Option | Why not, or why |
|---|---|
| Routers read the status and refuse | A stale router or a Java client bypasses it, and reads would need the coordinator. |
| The restorer writes a marker into each shard | A shard that is added later has none, and the marker would have to travel with moves. |
| Load under another storage id, and switch at the end | Atomic, but users who write meanwhile conflict with it, and it needs a commit across all shards. |
| A flag in the directive, with `LOAD` exempt | The restore also compares and scans rows. And a restorer that was only paused could bring back a row that a user deleted after the end. |
| **A token in the directive** | Chosen. The shard already stores its last directive, so the fence is replicated state at no cost: one comparison for each operation, in log order. New shards get it with their first directive, and a recipient with the one that gives it the chunk. |

The token is the version of the coordinator's restore record. Each of three rules has a race in `restore.pml` that breaks a property without it:

- Loading waits until every shard has acknowledged the token (`load-before-fence`). It reuses the wait of `--wait-cleanup`.
- Tokens must be equal, so a shard that serves users refuses a restorer (`former-restorer-loads`).
- A begin names the version that its sender read (`unversioned-begin`). A delayed one would fence a cluster that serves again, and reload deleted rows.

## Details that were not obvious

- The check for an empty cluster runs twice. Before the fence, so that a restore aimed at a live cluster by mistake causes no outage; after
  it, because a client may write in between. Then the restorer abandons by itself. With one token for all restorers that would be unsafe, because
  another may already be loading. That is why a resume takes a new token.
- Abandoning deletes nothing. If the backup turned out to be damaged, the loaded rows may be the only copy.
- The hold went away. It made `status` say "safe to snapshot", and its only other purpose was to keep the balancer from slowing the load.
- A mistake: the new result code had the number 20, and the servers count results in an array indexed by that number. `/metrics` failed, and the first
  refusal ended the server. The first test on real processes showed it.

## Not covered

The simulator's restorer repeats the steps of `Restore`, which blocks and so cannot run there; tests on real processes cover that class.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

### Restore

`restore --repository R [--backup ID | --as-of TIME] [--unpinned]`, or `restore DIR [--temp-directory DIR]` for snapshot files

`--as-of` selects the newest backup that was taken at or before a time with its zone, such as `2027-01-10T14:32:00Z`, in whichever history. The result names that backup and its time.
Without it or `--backup`, `restore` and `export` select the newest backup. If the repository has several [histories](../../docs/operating/backup.md#protected-backups), the newest may not be the one with the rows:
a recreated cluster may have added a backup of one row. They then exit 3, and print the last backup of each history with its time and size.

A restore loads the rows into a cluster without rows, which may have any number of servers, shards and chunks. It is a job: `jobs` and `status` show it, it survives a change of any leader, and holds do not pause it.
The servers [read the repository once, and build table files](../../docs/internals/loads.md) from it, so the command only watches, and may be closed. Snapshot files are on the command's machine, so `restore DIR` must keep running.
It needs room for a compressed copy of them in `--temp-directory`, by default `TMPDIR` or `/var/tmp`.

From before the first row until the end, every shard refuses reads, writes, scans, snapshots and backups with an error
that names the restore, and no chunk moves. That **fence** lasts across any interruption or restart, and `status` shows it.

| Event | Result |
|---|---|
| The rows would not fit on some server | Exit 3 with the sizes, before the fence. The size is estimated from samples of the backup. |
| A shard has no quorum at the start | Exit 75. |
| A server dies | The load [waits 15 s](../../docs/internals/copies.md#absent-members) for it, and goes on. It is rebuilt when it returns. |
| A server cannot read the repository, or sees an outdated copy | Other servers build its files. |
| No server can read a block, and most find it corrupt | Exit 3, with the name of the file. At most five servers are asked. |
| No shard has advanced for four times `--timeout`, by default 2 minutes | Exit 75 with the reason, which `jobs` shows meanwhile. |
| `abort JOB` | The load stops, and the command exits 3. |
| The disks of a shard are rolled back | The shard loads its rows again. If those of the coordinators are too, the command exits 75. |

After any of these failures the restore stays unfinished and fenced, until you repeat the command or [give it up](../../docs/operating/restore.md#giving-up-a-restore).

| The cluster | Result |
|---|---|
| Is empty | The rows are loaded. |
| Has an unfinished restore of this backup | A new job resumes it, from any machine, and loads only the missing rows. An earlier job that still runs fails, and its command exits 75. |
| Has an unfinished restore of another backup | Exit 3. |
| Has a finished restore of this backup, unchanged since | Exit 0 after comparing every row. Nothing is written. |
| Holds any other rows | Exit 3. No row changes. |

The check for rows runs before the fence and again under it. The coordinator records that the second one has passed (`restore.stage` in `status --json`
changes from `checking` to `loading`), and no run loads a row before that. If a client wrote in between, the run that finds its row ends the restore and exits 3.
A restore that 0.3.0 to 0.5.0 left unfinished has no stage: the command itself then writes the missing rows, and compares and counts the others. One of 0.2.0 exits 3; repeat it into an empty cluster.

A success is recorded under `--id`. A retry with that id exits 0 with `"replayed": true` and touches no row, or exits 3 if it selects another backup.
A failure leaves the id free. Once the fence is placed, a refused request, as after the rotation of a token, is exit 75.

### Giving up a restore

Each of these exits 3 if no restore is unfinished. A job that is still loading fails.

| Command | Afterwards |
|---|---|
| `restore --discard [--repository R]` | Every shard deletes its loaded rows in one step, and the cluster serves again. It can take another restore. With `--repository`, the backup is unpinned. If the command is interrupted, the restore stays unfinished: repeat it. |
| `restore --abandon` | The cluster answers `GET` and `EXISTS` for the rows that were loaded. A read of any other key, and every write, scan and backup, still fails with the error that names the restore. You can resume or discard it later. |
| `restore --abandon --accept-data-loss` | The cluster serves every request, and reports the rows that were not loaded as not found. Use it if the backup is damaged and the loaded rows are all that is left. |

The loaded rows are those of the committed [segments](../../docs/internals/loads.md#segments). `export --repository` with `--range` reads the rows on both sides of a damaged block.
At the stage `checking` no row is loaded, so all three just end the restore. `--discard` exits 3 for a restore without a stage, because the cluster may then hold rows of users.
