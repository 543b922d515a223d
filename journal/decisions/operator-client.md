# The operator's client and the HTTP layer

## Problem

Time to safe is measured on the caller's clock, retries included, so the client is part of the failover path. The HTTP
field names are a contract with scripts, and the server, the Java client and `--json` must not drift apart. The choices
below are reasoning unless they name a test or a figure.

## One route table and one converter

Protobuf's own JSON mapping was rejected: it writes 64-bit integers as strings, omits zeroes and nulls, and has no hex
form. Hand-written JSON for 26 routes would have existed three times. Module `httpapi` has one table from routes to
protobuf fields, and one converter driven by descriptors. A seeded test sends random messages of every route through both
directions, and another fails when a command or query has no route.

Proto3 cannot tell an absent field from its default, which is dangerous twice: a drain without `shard` would drain shard
0, and a start with `"stop_id": ""` (an unset shell variable) would release every default hold. So routes list their
required fields, and an empty `stop_id` is invalid.

## Hedging

A paused coordinator accepts connections and never answers, so a client that waits for one attempt waits for its whole
timeout. `HedgedCall` tries the next coordinator after 40 ms of silence, with at most one attempt in flight to each.

- A hedge is a second request with the same id, so a first command could answer `replayed: true`. Waiting for the slower
  reply would cost latency in exactly the case that hedging is for. Instead each call has a random `invocation`, and the
  coordinator reports a replay only when that differs.
- `step-down` has no id, so it is never hedged or retried once sent. A hedged `status` first finds a responsive node.
- Each attempt asks the node to answer up to 500 ms before the caller's deadline. Otherwise the reply that names the
  blockers would always arrive too late.

The client uses `HttpURLConnection` on pooled threads rather than Netty or `java.net.http`, because the CLI must load
it quickly. The alternatives were not measured.

## Finding a local cluster's processes

A pid file goes stale: the pid can be reused, and two concurrent starts overwrite each other's. `LocalCluster` instead
scans the process table for a command line with the cluster file's real path. That also treats a zombie as gone, which
matters in containers without an init process.

## Mistakes

- The first client treated every successful `outcome` query as a reply without an outcome. Its tests used only commands;
  `restore` found it.
- Netty closes a connection when the peer half-closes it, before an asynchronous response is written. Allowing
  half-closure was not enough: a pipelined request was still lost, as long as reading resumed after the end of input.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/reference/http-api.md) has the outline.

### Backups

The node that receives one of these requests runs the [command](../../docs/operating/backup.md), and answers with its `--json` output. An import sorts within a sixteenth of the node's heap, and a live export reads ahead as much at most.
Each needs the role `operator` and an `id`, and takes `timeout_ms`.

| Request | Command | Other fields |
|---|---|---|
| `POST /v1/backups` | `backup` | `repository`, [`full`, `hold`, `max_pause_ms`, `new_repository`, `unencrypted`] |
| `POST /v1/backups/list` | `backup list` | `repository` |
| `POST /v1/backups/merge` | `backup merge` | `repository`, [`all`] |
| `POST /v1/backups/prune` | `backup prune` | `repository`, [`keep`, `keep_within_ms`, `keep_daily`, `keep_monthly`, `keep_yearly`] |
| `POST /v1/backups/schedule` | `backup schedule` | `off`, or `repository`, `every_ms` and the optional fields of those two, without `full` |
| `POST /v1/backups/verify` | `verify` | `repository`, [`backup`, `quick`, `new`] |
| `POST /v1/restore` | `restore` | `repository`, [`backup`, `as_of`, `unpinned`] |
| `POST /v1/restore/discard` | `restore --discard` | [`repository`] |
| `POST /v1/export` | `export` | `file`, [`repository`, `backup`, `as_of`, `since_backup`, `key`, `key_base64`, `keys_file`, `prefix`, `range`] |
| `POST /v1/import` | `import` | `file`, [`overwrite`] |

- While it runs, the answer is 503. Send the same request again, to any node: `curl --retry 1000 --retry-delay 1` does that.
- An id runs once. The coordinators record it before the command starts, so these routes need their quorum, and record its response, which every later
  request gets. Of an output above 192 KiB they record only the status. These ids are separate from those of commands.
- A backup, verify, merge or prune is a [job](../../docs/operating/backup.md#jobs) with the id `http-ID`, or a digest of an unusual `id`. It outlasts its node, and any node then answers for it.
- If the command exits 1 or 75, or the node of a restore, export or import restarts, the operation may have taken effect in part. The answer is then `retryable` with **409**. It is final: a new id repeats the operation.
- Input that only the command finds invalid, such as a line of an imported file, is `rejected` with 409, because its id is used.
- The command of a restore, export or import also ends once its node has left the cluster, or has not reached
  a quorum of coordinators for 60 s. So another node answers 503 for a removed node's operation until 90 s after it first sees the removal, and then 409.
- A node runs two operations at a time.
- `repository` is an absolute path or an S3 location. The `AWS_*` variables and `SHARDFENCE_KEY_FILE` are those of the node's environment.
  It must be within [`allowed_repositories`](../../docs/operating/backup.md#allowed-repositories). Without that list, a cluster with credentials accepts any location that the node's user or credentials reach, and one without credentials accepts none.
- `file` is a name in the directory `SHARDFENCE_FILE_DIRECTORY` of the node's environment. Without that variable, both routes answer 400, unless another node has begun that id.

The commands themselves use `POST /v1/repository-jobs` and `POST /v1/backup-schedule`, which need a marker file that the caller has written to the repository.

Snapshot files have no route, because they are written where their command runs.

### Access

A cluster with credentials serves only HTTPS and needs `Authorization: Bearer TOKEN` (else 401), except for `/health`, `/ready`, `/v1/openapi.json` and the web page's files. The token is a user's
password or a token file, and its [role](../../docs/operating/security.md#users) must allow the route (else 403). These routes need `admin`:

| Route | Fields | Does |
|---|---|---|
| `POST /v1/users` | `id`, `name`, `role`, `password_sha256` | Adds a user. Without `password_sha256`, the node generates a password, and returns it as `password`; a repetition of that request is an `id_conflict`. To be able to retry, send the hash of 32 random bytes in hexadecimal, which are then the password. The hash has no salt, and every node stores it, so never send that of a chosen password. |
| `POST /v1/users/{name}/rotate` | `id`, `grace_ms`, `password_sha256` | The same, for a new password. |
| `POST /v1/users/{name}/remove` | `id` | Removes a user, or retires a credential file. |
| `POST /v1/credentials/reload` | | This node reads its credential files again. |

A node has a change of users once the `topology_version` of its `GET /v1/node` has reached that of the outcome. An operator's `POST /v1/audit`, with `id`, `name`,
`source` and `destination`, adds a `local_command` record to the audit log.

A loopback cluster needs no credentials. So that no web page can use it, a node answers 403 unless `Host` names a
loopback address, and on any cluster if `Origin` is present and is not the node itself. A request with the header
`Shardfence-Cluster: CLUSTER_ID` gets 421 from a node of any other cluster. A reply from the coordinators has their [history id](../../docs/concepts/histories.md) in the header `Shardfence-History`.

| Limit | |
|---|---|
| Body; JSON nesting; field name | 256 KiB, in a GET 8 KiB; 16 levels; 256 bytes |
| Request line; headers | 8 KiB; 16 KiB |
| Connections to one node; pipelined requests on each | 1,024; 128. At the limit, a new connection replaces the one that has been silent longest, unless that awaits a command. |
| Idle or incomplete request | closed after 60 s |
| Input and unsent responses of all connections | 160 MiB, and at most a quarter of the heap. Past it, the connections that have made no progress for longest are closed. |

A node checks the route and the token before it accepts a body, and discards the body of a refused request. `Expect: 100-continue`
is supported. Any other expectation gets 417, and the connection closes.

### Java

`io.shardfence.api.admin.AdminClient` (in `shardfence-client`) is the client that the CLI uses. It is thread-safe and blocking. It
keeps one id across retries, tries the next coordinator at once after a refused connection and after 40 ms of silence,
and returns within its timeout. After a timeout, the next call also tries the coordinators that the cluster file has gained. It offers a refused token to the other coordinators too, and reports `retryable` instead of
`rejected` if one of them may have accepted the command. A command returns its outcome; a failed query throws `AdminException`.

```java
try (AdminClient admin = AdminClient.connect(Path.of("cluster.yaml")).withTimeout(Duration.ofSeconds(10))) {
    if (admin.stop("nightly-0107").getSafeToSnapshot()) {
        takeSnapshots();
    }
    OutcomeStatus status = admin.releaseStop("nightly-0107-start", "nightly-0107").getOutcome().getStatus();
    boolean holdWasUnbroken = status == OutcomeStatus.OUTCOME_STATUS_OK;
}
```
