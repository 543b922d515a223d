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
