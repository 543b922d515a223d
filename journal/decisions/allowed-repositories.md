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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

A list in the cluster file confines the servers and the HTTP routes to some locations, and to the locations below them:

```yaml
allowed_repositories: [/mnt/backups, 's3://archive/nightly', 's3://archive?endpoint=https://s3.example.net']
```

| Cluster file | Commands and servers | HTTP routes |
|---|---|---|
| Has the list | `backup` and `restore` exit 3 for another location. | `rejected` for another location |
| Has credentials, and no list | Any location | Any location |
| Has neither | Any location | `rejected`, because every local user can send a request |

Each node checks its own cluster file, which it reads again for every access, so a change needs no restart. While that file is missing or invalid, the node uses no repository: its routes answer `rejected`, and other replicas upload.
Directories are compared by their real paths, after symbolic links are resolved.
An S3 entry without `?endpoint=` allows only the `AWS_ENDPOINT_URL` of the checking process, or AWS if it has none.
The list does not confine commands that can use the caller's own access: `backup list`, `backup prune`, `verify` and `export`. Nor does it protect against a user who can write within an allowed directory.
