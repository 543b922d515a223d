# The backup repository

## Problem

One process pulled every row, uncompressed, every night. The options below were compared by reasoning, unless they have figures.

## Rows, not table files

Uploading RocksDB's files would be cheaper for a full backup, but moves and compactions rewrite them, they differ between replicas, so none could take over
an upload, and their keys name the shard. So a part is blocks of rows in position order. A reader finds for each chunk the part that held it in each
layer, and merges. That makes moves irrelevant, and `export --key` took 1.1 s on 940 MiB, mostly the start of the JVM.

The cost was that an incremental backup scanned every row on the servers, until it [skipped old files](incremental-reads.md).

Without [merges](layer-merges.md), a chain ends after 32 layers. Having a thirtieth of the shards upload in full each night would spread that load, but on 4 shards it adds 25% to one
night, and moving chunks could dodge it for ever.

## Concurrency without locks

A lock needs a timeout, and so a clock. Instead:

- Files that others refer to have random names and never change. `progress` and `summary` are replaced whole, and every version of them is valid, so two
  uploaders of one part only repeat work.
- A backup writes `pending/ID`, which names the layers that it needs, and then checks that its base still exists. A prune deletes manifests, and then lists data,
  pending backups and manifests, in that order. One of the two sees the other.
- Two commands can drive one backup, since the second cannot know that the first is dead. Publishing and discarding must exclude each other. A conditional
  put would do, but then a full repository could not be cleaned up. Both use one command id at the coordinator, and the loser gets `id_conflict`.
- Ids begin with a sequence number. With time alone, one backup under a wrong clock would make `prune` delete the newest ones.

A resumed backup is older than the command that resumes it, so that command also takes its own.

## Libraries

- zstd-jni at level 1. The first version used aircompressor, which is pure Java, to avoid a library in a temporary directory that may be `noexec`. But one thread
  uploads a shard, and for each second of its CPU time aircompressor managed 84 MB of JSON payments, 170 of Base64 and 599 of random bytes. zstd-jni manages 420, 1,232
  and 4,270, at no worse ratios (0.23 against 0.25 for the JSON). Its library is unpacked into `lib/native`. Each blob is decoded once before its upload.
- The AWS SDK with the JDK's HTTP connection. SeaweedFS 4.18 refused its default upload ("The Content-Md5 you specified is not valid"). Without the trailing
  checksum, and with Content-MD5, it works. No other S3 server was tried.

## Restore

Each server reads slices of the backup and sends them through the shards' logs as `REPLACE` batches. They are blind, so a repeated slice costs no more than the
first. Ingesting table files would halve the bytes written, but needs a staged copy without a donor. It was not built.

A restore from snapshot files gave up after ten refusals of one row, and answered an overloaded batch by sending its rows singly, which made the overload
worse. Operations now back off and keep their share of the window, and fail only when nothing has succeeded for two minutes.

## Figures

With aircompressor, one run on a busy machine with data in memory: 4 servers, a million rows of 1,000 Base64 characters, one writer. Not a benchmark.

| Step | Time | Result |
|---|---|---|
| Full backup | 12.6 s | 768 MB for 1,007 MB of rows; write p99 12.4 ms against 8.1 idle |
| After overwriting 4%, deleting 1%, a reshard and a step-down, twice | 2.6 and 3.5 s | 30.8 MB each, 4.0% of the full one |
| The command and a server killed during a full backup, then `backup` | 8.7 s | Resumed on the followers |
| Restore into 3 servers and 5 shards, killed and run again | 11.6 s | 30.1 s for the same from snapshot files |

Every backup was exported and equalled the model. A full 8 MiB repository gave exit 75 and was left with exactly its earlier bytes.

## On separate machines

docs/operating/backup.md has the setup and the present figures. These are single runs, not alternated, so only large differences count.

| Full backup of 8 GiB from six servers | Time | Write p99 before, ms | During | Young collections on an uploading server |
|---|---|---|---|---|
| Pages of 1 MiB through the block cache | 74 s | 23 | 45 | Not logged |
| Bulk pages of 4 MiB: readahead, no cache, low priority, delays reported to the pacer | Void: two backups overlapped | | | 12 to 25 ms, about twice a second; heap of 880 MiB |
| Bulk pages of 2 MiB, and pending files in reused arrays of 4 MiB | 73 s | 24 | 31 | 5 to 13 ms, about once a second; heap of 440 MiB |

The wrong guess was that direct reads of 16 KiB limit the rate. They do not: an incremental backup scans the same 8 GiB in 19 s. So the limit lies after the scan.
It is not the repository's capacity either, since `curl` with 24 connections writes twice as fast. An upload has two files in flight and writes its progress
between them; three of six shards were still uploading when the others had ended. More files in flight is the next thing to try.

The check of the three backups with faults: each of 64 writers is sequential and owns its keys, so a restored cluster must equal a prefix of each writer's log.
The latest send in those prefixes must precede the earliest acknowledgement after them. All 8.1 million rows matched each time, and that interval was 29 to 35 ms.

A restore stored about 2.1 GB on each server, which wrote 10.1 to 11.8 GB. So ingestion would save four fifths, not the half that is estimated above. It is still not built.
Letting each replica build its own files from the repository would be simplest, but reads the repository three times, which caps it below today's rate here. Ingesting
straight into owned ranges would leave the replicas different after `restore --abandon`. What remains is a staged copy whose donor is the repository.

## A lost cut

A cut is in memory. If no replica has it any longer, the command discards the backup and takes a new cut, up to three in all. A durable cut would save the
repeated upload, but its pinned rows would then outlive restarts. The first test killed all servers and expected a new cut, but the backup had the rows of the old one.
By reading: the command's periodic `RETAIN` reaches a restarted replica before it replays the cut's entry, so it pins again. Now one test accepts either cut
after restarts and requires that cut's rows, and another releases the cut on every replica.

## HTTP routes

A backup runs for hours and a request for 30 s, so the caller polls by repeating its id. The node runs the ordinary command in a child process. In the node's own JVM, a `verify`
would put its allocations and threads beside the event loop. Credentials and the key come from the node's environment, so a request cannot choose an S3 endpoint, and files are
confined to one configured directory, so an export cannot replace a node's files.

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/backup.md) has the outline.

The first backup creates the repository, and says so. It belongs to one cluster id. Any cluster can restore from it, but one with another id, as from a new `init`, needs its own repository for backups.

| `--repository` | Needs |
|---|---|
| A directory | The same path on every server and for the command, on a file system with hard links. A new one has mode 700, and its files inherit its mode. For several users, create it yourself with a shared group and mode 2770. |
| `s3://bucket/prefix` | `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, and perhaps `AWS_SESSION_TOKEN`, `AWS_REGION` (default `us-east-1`) and `AWS_ENDPOINT_URL`. The command passes them to the servers. Without the keys, each process uses the AWS SDK's default credentials: a web identity, a profile, or the role of its container or instance. Creating the repository needs `If-None-Match` on `PUT`. |

Each request to S3 is repeated for a minute after a server error, throttling or a broken connection. Buckets with versioning or Object Lock work. There a deletion only hides an object,
so add a lifecycle rule that expires noncurrent versions and expired delete markers, or `prune` frees no space. Add no rule that expires current objects or moves them to an archive class: later backups need them.

HTTPS uses the JDK's trust store. For a private CA, add it to that store on the servers and for the command. Or create a store with
`keytool -importcert -file ca.crt -keystore FILE -storepass changeit`, and put `-Djavax.net.ssl.trustStore=FILE -Djavax.net.ssl.trustStorePassword=changeit`
into `SHARDFENCE_OPTS` for the command and `SHARDFENCE_NODE_OPTS` for the nodes. That store does not affect the cluster's own TLS.

Every backup first asks each server what it sees at that location:

| A server | Result |
|---|---|
| Sees another repository with backups | Exit 3, with the server's name. A mount is missing on that server or for the command. |
| Sees no repository, or another without backups | Exit 3 if this is the repository's first backup. Otherwise a warning, and other replicas upload. |
| Meets an error, or hangs on the location for `--timeout` | Exit 75 if this is the repository's first backup, and more than a tenth of the servers fail so. Otherwise a warning, and other replicas upload. The last tenth gets only 3 s more than the others. |
| Sees a copy of this repository | As if it saw none. The command writes a marker file into `jobs/`, which a copy lacks. For a scheduled job one server writes it, and the job fails unless most servers find it beside the schedule's last backup. |
| Is down or unreachable | A warning, and other replicas upload. If no server answers, the job [asks again](../bugs/probes-1.md) until `--timeout`. |

Without its mount, a directory looks like a location that was never used. So the cluster records which repository it has used at each location, for a backup or a restore.
If the command finds none there, or another one, `backup` exits 3 and writes nothing. Pass `--new-repository` once if that is intended.
The cluster records the 32 locations that it used last. It knows none from before an upgrade from 0.6.2, its recreation, or the loss of all coordinators' disks.

Backups are compressed with Zstandard. To encrypt them with AES-256-GCM, create a key with `head -c 32 /dev/urandom`, and give every command
`--key-file FILE` or `SHARDFENCE_KEY_FILE`, from the first backup on. **Without the key nothing can be restored.** In a cluster with credentials,
the backup that creates a repository exits 2 unless it has a key or `--unencrypted`. The servers hold a derived key in memory while they work. To change the key, begin a new repository. [Formats](../../runtime/backup/README.md) describes the files.
