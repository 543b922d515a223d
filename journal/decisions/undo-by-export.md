# Finding and undoing the rows of an accident

## Problem

An operator could restore a whole cluster, or export one key. To find the rows that changed at 14:32, he had to export two backups of 100 TB and compare them.

## How two backups are compared

| Option | Why not, or why |
|---|---|
| Write the layers between the two | It works only forwards and while one backup builds on the other, so not across a full backup, a merge of layers or a shard that uploaded in full. An undo needs the earlier values, which those layers lack. It also lists rows that were written again unchanged. |
| Merge all rows of both | Always right, and reads twice the archive. |
| **Compare the runs that the two do not share, and look up the rest** | Chosen. For each span of positions, the oldest runs that both have are set aside. A key in no other run cannot differ. The shared runs are read only where one side lacks a key, by a cursor that skips blocks. Without shared runs it is the option above, with no second code path. |

The result depends on the rows alone, so either backup may be the later one, and a delete in the output undoes a creation.

The first version kept the read-ahead of a restore, 2 MiB, in the shared runs. With four changes in 40,000 rows, it failed the test's bound of a quarter of the backup's bytes.
The cursor now begins with one block after each skip, and doubles its reads while they are adjacent, so dense changes still get large requests.

## Smaller choices

- `--as-of` compares the manifest's time, which is taken after the cut was confirmed. So the selected backup never contains a write that began after that time, by the cluster's clock. A damaged manifest is an error, since the next older backup would be a silently different answer.
- `import` without `--overwrite` refuses a file with a delete before it writes a row. Skipping the deletes would exit 0 with half of an undo.
- An input with deletes is sent as ordinary writes. Table files could carry deletes only through a merge, which costs as much.
- A keys file is plain text, because that is what `jq -r .key` and a database query give. Keys with a line break need `--key-base64`.

## Not done

An export runs on one thread of the command. Its rate was not measured, and a day's changes at 100 TB would need the servers.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

### Export and import

| Command | Does |
|---|---|
| `export --output FILE` | Writes the cluster's rows. Each is as of some moment during the export. It then asks every shard for its chunks. It exits 75 if one does not answer, and 3 if two claim a selected position throughout `--timeout`, as after a rollback of one shard's disks. Neither writes a file. |
| `export --repository R [--backup ID \| --as-of TIME] --output FILE` | Writes a backup's rows, without a cluster. It reads only the blocks that it needs. |
| `--since-backup ID` | Writes only the rows and deletes that turn backup ID into the selected one. ID may be the later of the two. A row that was written again with the same value is no change. It reads the layers that the two do not share, and of the others the blocks with a changed key. |
| `--output -` | Writes only rows to standard output. The summary or the error goes to standard error, also under `--json`. Rows are written before the last check, so they are complete only if the command exits 0. |
| `--key KEY`, `--key-base64 KEY`, `--range A..B` | Limits either to one row or to some positions. No such row gives an empty file. A live export then needs only the shards that own the selection, and lists those that do not answer within 5 s in a warning and in `silent_shards`. |
| `--keys-file FILE` | Limits either to the keys in a text file of up to a million lines and 32 MiB. Each line that is not empty is one key, spaces included. `missing_count` counts the keys without a row. A live export needs the shards from the first of their positions to the last. |
| `--prefix P` | Limits either to the keys that begin with P. If P contains a whole `{tag}`, only that tag is read, and otherwise every key. |
| `import FILE... [--overwrite]` | [Loads such files](../../docs/operating/export-import.md#import) into a live cluster. |

A long command could outlive a restore of volumes or a recreation of the cluster, and combine rows from before and after it. So each reply names the last log entry that its shard had applied.
At their end, a live `export`, an `import` by ordinary writes and `snapshot` ask the leader of every shard that has replied whether its log still contains those entries. If it does not, or does not answer within `--timeout`,
they exit 75 and write no file. Restarts and elections lose no entry, and the check needs no coordinator. A shard remembers 1,024 leaders, so more elections during one command also fail it.
`salvage` needs no leader: each replica checks, with every page, that its log contains the entry of its previous page.

The file is JSON Lines, and only its owner can read it. Bytes that are not UTF-8 are in Base64:

```json
{"key":"payment:42","value":"settled"}
{"key_base64":"/wA=","value_base64":"gAo="}
{"key":"payment:43","deleted":true}
```

### Import

`import` checks all files before it writes a row, and exits 2 with the number of an invalid line. Each row then takes effect as one write, in the order of the files, while users go on.
It skips and counts keys that exist, unless `--overwrite` is given. A delete needs `--overwrite`. It exits 75 if a file is modified meanwhile. Repeat it after a failure; that writes the rows again.

| The input | Path |
|---|---|
| Has at least 16 MiB, and no fewer bytes than the cluster | The command sorts it on up to 16 cores, within 1 GiB of rows in memory, and a job [loads it as table files](../../docs/internals/loads.md#an-import-beside-users). No chunk moves meanwhile. |
| Is smaller or has deletes, or the job is refused because a reshard, a drain or a restore is active, or because the rows may not fit | Ordinary writes. The command exits 75 if a write's outcome is still unknown after `--timeout`. |

The sorted rows take about as much of `--temp-directory` as a backup of them, and twice that from about 12 GiB of input on. The command serves them to the servers, so it must run, and reach every server, until the job has ended.
SIGINT or SIGTERM aborts the job. An `abort` is OK once every shard has stopped loading; the rows until then stay.
After SIGKILL the job writes no further row, because each of its commits needs an answer of the command. It fails once no shard has advanced for four times `--timeout`, and no chunk moves until then, so `abort` it.
An import of at least 16 MiB waits for the end of an earlier import's job, unless no coordinator answers at its start.
