# The backup repository

## Problem

One process pulled every row, uncompressed, every night. The options below were compared by reasoning, unless they have figures.

## Rows, not table files

Uploading RocksDB's files would be cheaper for a full backup, but moves and compactions rewrite them, they differ between replicas, so none could take over
an upload, and their keys name the shard. So a part is blocks of rows in position order. A reader finds for each chunk the part that held it in each
layer, and merges. That makes moves irrelevant, and `export --key` took 1.1 s on 940 MiB, mostly the start of the JVM.

The cost is that an incremental backup scans every row on the servers. An index of changed keys would cost each `SET` a second put.

A chain ends after 32 layers. Having a thirtieth of the shards upload in full each night would spread that load, but on 4 shards it adds 25% to one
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
