# After `restore --abandon`, rows of the backup read as not found

- **Found by** a model that compared the manual with promise 7. It was documented, but `--abandon` was the only way out of a restore that could not finish, and every error recommended it.
- **Fix.** `restore --discard` is the normal way out. It takes a new token, which fences a loader that still runs, deletes the rows under that fence, and only then ends the restore.
  An interrupted discard needs no state of its own: the restore is unfinished with some of its rows, and a resumed run loads all of them again.
  `--abandon` keeps the fence, and sets a flag in the directive under which a shard answers a read that finds its row. `--abandon --accept-data-loss` is the former behaviour.

| Rejected | Why |
|---|---|
| Keep only the unloaded ranges unavailable | Nothing records which slices are loaded, and a slice can be loaded in part. That a row exists is exact, and needs no record. |
| Also accept plain writes after `--abandon` | A resumed restore would overwrite them, and a discard would delete them. |
| Remove `--abandon` | If the backup is damaged, the loaded rows may be the only copy. |
| Default the command's new `mode` to the safe value | The log entries of 0.6.2 have no mode, and must apply as before. So the validator requires one in new commands. |

A first draft added `/v1/restore/abandon` as a route that runs the command. That route already existed, with the unsafe meaning, and is why `mode` is required.

- **Cost.** `--discard` sends one `DEL` for each row from one process.
- **Tests.** Three in `RestoreSafetyTest`, and the routes in `HttpBackupTest`.
