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
