# An independent check of backup, restore, export and import in 0.7.0

A model that had not written this code read it against the manual, and ran each procedure on real processes with one fault. Clusters had 1 to 3 coordinators and 1 to 3 servers,
and 40,000 to 150,000 rows. After each procedure, an export was compared row by row with the record of what was written. Each case ran once.

## Found

| Bug | Effect |
|---|---|
| [A rollback during a restore](../bugs/rollback-during-restore.md) | Exit 0 without most rows, also in 0.6.2. `--discard` left rows. |
| [An invalid cluster file](../bugs/invalid-allowed-repositories.md) | It lifted `allowed_repositories`. |
| [`export --output - --json`](../bugs/export-error-among-rows.md) | Its error was printed among the rows. |

## Held

| Area | Cases |
|---|---|
| Restore (9) | Two at once, with a server and the coordinator killed; a killed discard, and a discard raced by a resumed run; `recover --coordinators` meanwhile; a reshard and a killed server; an added shard, a lower split size and a step-down; a discard beside a reshard and a kill; a corrupt block, then the repaired file; a kill between the pin and the fence; seven kinds of request after `--abandon` |
| Import | Two at once beside a reshard and two server kills, whose counts added up to the file's; 23 generated variants of a file, of which two failed in the test's own script; 20 damaged or odd files |
| Export | Two server kills meanwhile; 13 bad outputs and arguments |
| Snapshot files | A process across a rollback exited 75 without a file; 18 flipped bits, 5 truncations, an appended byte and a foreign file of format 1 exited 3 |
| Backup | Four backups with a node killed, three of them with acknowledged writes from a concurrent client; a vanished mount; the choice among histories; salvage of two intact shards |
| From 0.6.2 | Plain and encrypted repositories, `backup --output` and `snapshot` files restored whole. Incremental backups on a base of 0.6.2 were right, also after deletes and a reshard. A killed backup was discarded, or published if it was uploaded. Two unfinished restores resumed, and one was abandoned and discarded. |

## A rollback before a command's first reply

[outlive-1](../bugs/outlive-1.md) notes that this is no longer noticed. It is no false success. The command has seen nothing of the lost state, so its result equals that of the same command begun a moment later,
which no release refuses. An import resends every write that had no reply. An export has a reply from each owner before its first row.

## Left open

- An unpaired surrogate in a UTF-16 import file is replaced by U+FFFD, together with the next character, and the import exits 0. The JSON library decodes that encoding leniently. Invalid UTF-8 is refused.
- After the loss of all coordinators' disks, the first backup to a vanished mount created a repository and exited 0. The record of the repositories is lost with them. On several machines, the servers' probe of a first backup refuses it.
- A restore that is resumed after `recover --coordinators` leaves the pin of its first history, which `prune` reports until `--delete`. Deleting a parent's pin could unpin a clone's original.
- Not run: S3, a drain during a command, salvage across a new history, and simulator seeds with `CheckEntries` or the modes of `--abandon`.
