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

### The command line

- Every command takes `--help`, and `--json` for one JSON value on standard output. Progress and errors go to standard
  error. The JSON is that of the [HTTP API](../../docs/reference/http-api.md).
- A command that talks to a cluster takes `--cluster FILE` (default `$SHARDFENCE_CLUSTER`) and `--timeout` (default
  `30s`), for which it retries across coordinators. `stop` and `abort` exit within that time of the process's start,
  except that they always try for 2 s, or for all of a shorter timeout.
- A command that changes state takes `--id ID`. Without it, the CLI generates an id and prints it to standard error
  before it sends. Repeating an id returns the original outcome. `backup --output`, `import`, `salvage`, `hold-while`, `step-down`, `recover --trust-disks` and `recover --lost-nodes` take none: each run acts anew.
- Durations (`500ms`, `30s`, `10m`, `2h`, `1d`) and rates (`50MiB/s`, `1GB/s`, `unlimited`) need units. Shard lists look
  like `0-3,7`. A position is 16 hex digits.

| Exit code | Outcome | Meaning |
|---|---|---|
| 0 | `ok` | Done. |
| 1 | | A local failure, such as a port in use or output into a full disk, or a check that failed. |
| 2 | `invalid` | Bad input. Nothing was recorded. |
| 3 | `rejected`, `too_late`, `id_conflict`, `not_found` | Refused, for the stated reason. No attempt of this call can take effect. |
| 4 | `ok` with `safe_to_snapshot: false` | A replayed stop that a later start has released. |
| 75 | `retryable` | Unknown: the command may have taken effect. Repeat it with the same `--id`. |

### Holds on the command line

| Command | Does |
|---|---|
| `stop [--hold NAME] [--reason TEXT] [--wait-cleanup] [--volume-snapshots]` | Places a hold (default name `default`), aborts the undecided moves and waits until the shards have applied the committed ones. `--wait-cleanup` also waits until no chunk is frozen, and every optional replica move has ended or is paused in its shard's log. `--volume-snapshots` does that too, and [prepares the nodes](../../docs/operating/snapshots.md#take-the-snapshots) for snapshots of their volumes. |
| `start` | Releases the caller's default hold if there is exactly one, or else that of `--stopped` if it is the only default hold. Otherwise it exits 3, and prints the command that releases each hold. The caller is the user's name and address, so scripts that share an account and a host must use `--stop-id`. |
| `start --all`, `start --hold NAME` | Reads the default holds, or those of that name, releases exactly those, and lists the holds that remain. It exits 0 also if there was none. |
| `start --stop-id ID` | Releases one stop. It is `rejected` if the stop is unknown or was released before, so exit code 0 shows that the hold was unbroken. `members_unchanged` says whether every group kept its members during the hold. After `--volume-snapshots` it releases the hold but exits 3 if the volumes may not fit together. |
| `hold-while [--hold NAME] [--reason TEXT] -- COMMAND...` | Stops as with `--volume-snapshots` (default name `hold-while`), runs the command, waits for its background processes other than daemons, and starts. The exit code is the command's, or 3 if the hold was broken, or [volume snapshots may not fit together](../../docs/operating/snapshots.md#take-the-snapshots), or 75 if the outcome of the stop or start is unknown. On SIGINT or SIGTERM it sends those processes SIGTERM, and SIGKILL after 10 s, and releases the hold once all have exited. A daemon is a process that has been an orphan in another session for 1 to 2 s. The command gets `SHARDFENCE_CLUSTER` and `SHARDFENCE_STOP_ID`. |

A hold of `stop` or `hold-while` never expires. Only that of a [`backup`](../../docs/operating/backup.md#the-cut) does, and one placed over HTTP with `release_after_ms`. `status` shows each hold with its reason, caller, age and the command that releases it.

### Fields of the HTTP commands

Each needs an `id`. These fields are optional, and are no arguments for the purpose of `id_conflict`:

| Field | Meaning |
|---|---|
| `timeout_ms` | When to answer `retryable`. The default and the maximum are just under 30 s. |
| `caller` | A name for the audit log. The node appends `@` and the client's address. A user's name [replaces it](../../docs/operating/security.md#the-audit-log). |
| `invocation` | 16 random hex digits. Requests that share it are one call, so none of them counts as `replayed`. |

A field that selects what a command acts on (`hold`, `stop_id`, `node`, `remove`, `repository`, `backup`, `range`) is `invalid` if it is empty or null, as is a null key.

| Request | Other fields (optional ones in brackets) |
|---|---|
| `POST /v1/stop` | [`hold`, `reason`, `wait_cleanup`, `volume_snapshots`, `release_after_ms`]. After `release_after_ms` the coordinator releases the hold with a `start` of its own. No wall clock can shorten that time; time without a leader, and up to 0.5 s at each change of leader, does not count. |
| `POST /v1/start` | `stop_id`, or `observed_holds: {"stop_ids": [...]}` from `GET /v1/status`. Without either it is `invalid`, because a delay could make it release a later stop. With `hold` or `all: true` it releases the observed holds of that name, as in the [CLI](../../docs/reference/cli.md#holds). Otherwise it releases the only observed default hold, or the caller's only one, or is `rejected`; `only_own: true` spares other callers' holds, as a plain `start` does. The outcome has `released`, `remaining_holds` and `members_unchanged`. After `volume_snapshots` it has `volumes_consistent`; if that is false, the hold is released, but the HTTP status is 409. |
| `POST /v1/restore/volumes` | [`unmarked`], [`accept_data_loss`]. As [`restore --volumes`](../../docs/operating/snapshots.md#restore-them), but it answers once the new history has begun, with `history_id`, `paused_jobs` and `excluded_nodes`. Poll `/v1/status` for the shards. Allow a `timeout_ms` of 15 s beside a dead node. |
| `POST /v1/recover/resume-history` | As [`recover --resume-history`](../../docs/operating/snapshots.md#a-power-cut-in-the-window). |
| `POST /v1/jobs` | `kind: "reshard"`, `range` (`"0%..25%"`), `to` (an array); or `kind: "drain"`, `shard`. [`bytes_per_second`, `latency_budget_us`]. The `id` is the job id. |
| `POST /v1/jobs/{job}/abort` | [`wait_cleanup`] |
| `POST /v1/jobs/{job}/update` | [`paused`, `bytes_per_second`, `max_concurrent_moves`, `latency_budget_us`]. 0 removes a limit. |
| `POST /v1/repair/approve` | As [`repair approve`](../../docs/concepts/placement.md#outages-of-many-servers). The outcome has `approved_servers`. |
| `POST /v1/settings` | [`max_concurrent_moves`, `server_bytes_per_second`, `latency_budget_us`, `schedule: {"windows", "time_zone"}`, `repair_timeout_ms`, `repair_max_lost_percent`, `stop_grace_ms`, `split_chunk_bytes`]. An absent field keeps its value, also in `schedule`; `"windows": []` means always. |
| `POST /v1/rules/{rule}/remove` | |
| `POST /v1/shards` | `count` |
| `POST /v1/scrub` | None. Its progress is `scrub` in the status. |
| `POST /v1/upgrade/finalize` | None. The outcome has `cluster_version`. See [Upgrades](../../docs/operating/upgrades.md). |
| `POST /v1/nodes` | `node: {"name", "role", "host", "peer_port", "http_port", "resp_port", "zone"}`, `remove` (a name), or both; [`force`, `latency_budget_us`]. `more_nodes` adds further servers, with the next ids, and `more_removed` names further servers that leave; each has up to 999. The removal of a server is a job with this `id`. It does not edit any cluster file. |
| `POST /v1/nodes/{name}/maintenance` | `duration_ms`; 0 ends it |
| `POST /v1/maintenance` | `zone` or `host`, and `duration_ms`: the same for all its servers |
| `POST /v1/backups/{backup}/record` | `event`, [`time_us`, `repository`]: the steps of `shardfence backup`. Your own backup script can send `finish`, which sets `last_backup` in the status and the backup age metric, unless a backup with a later cut has finished. |
| `POST /v1/restore/abandon` | `version`, from `restore` in the status, and `mode`: `serve_loaded_rows` or `accept_data_loss`, as [`restore --abandon`](../../docs/operating/restore.md#giving-up-a-restore) without and with that option. `discarded` is the last step of `restore --discard`. It returns once every shard has applied the change. |
| `POST /v1/restore/begin`, `POST /v1/restore/finish` | The first and last steps of `shardfence restore`: `backup`, [`source`, `expected_version`, `stage`, `skipped_version_count`, `restore_id`, `repository`, `table_byte_count`]; and `version`, [`backup`]. |
| `POST /v1/repository-jobs` | The step of a backup command that begins its job: `repository`, `submission`, one kind of job, and [`job_secrets`], which are never logged. Bytes are in Base64. |

`POST /v1/recover/coordinators` runs [`recover --coordinators`](../../docs/operating/coordinator-recovery.md). It has no id, and can be repeated.

`POST /v1/step-down` has no id, and takes only `caller`. It returns `previous_leader`, `leader` and `term`.
