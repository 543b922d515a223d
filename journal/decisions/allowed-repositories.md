# Confining repositories, and encrypting by default

## Problem

A model's review found two leaks. The HTTP routes accepted any path or bucket, so in a cluster without credentials every local user could copy all rows, or prune, as the node's user.
And a cluster with TLS and tokens wrote unencrypted backups unless its operator had thought of a key.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where is the list? | In each node's cluster file, read at every access | In the coordinator's log, the token that it confines could change it. |
| Who checks? | Each server before a probe, upload or load, and the node that receives an HTTP request. The command checks too, so that it creates no directory and places no fence in vain. | The command alone: its caller chooses its cluster file. |
| The default | Any location for a caller with credentials or the CLI; none over HTTP without credentials | An empty list for all would break every existing nightly script. |
| Comparison | Real paths by component, resolving the deepest ancestor that exists. A dangling link is refused. | A text prefix allows `/backups-other`, and a normalized path allows a link that leads out. |
| S3 | The entry also fixes the endpoint | The command sends the endpoint to the servers, so a bucket name alone confines nothing. |
| Encryption | With credentials, creating a repository needs a key or `--unencrypted` | A generated key would be lost with the cluster, and every backup with it. Refusing existing unencrypted repositories would stop the nightly backups at an upgrade. |

A user who can write within an allowed directory can replace a component with a link after the check. That user can already read or delete the backups.

## Cost

One parse of the cluster file for each probe, shard upload and restore slice, on a worker thread.

## Tests

`AllowedRepositoriesTest`, and `RepositoryLocationTest`, which also runs the commands with a cluster file that lacks the list.
