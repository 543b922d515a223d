# Assumptions, checked against their sources

The [earlier audit](audit.md) compared most of these with memory only. This one read the sources and ran experiments, on the code of
ebdf874. A second review covers [the later speed changes](#the-speed-changes-after-ebdf874).

Sources: RocksDB v11.8.1, Netty 4.2.21.Final, OpenJDK 17.0.21, Linux man-pages 6.03, the verifier (`pan.c`) that Spin 6.5.2 generates,
the RESP2 and RESP3 specifications, Valkey's `util.c`, and Redis 7.0.15 as a running reference.

## Faults

| Assumed | Actual behavior | Fix | Test |
|---|---|---|---|
| After a failed sync, a restart makes durable whatever it can read. | Linux keeps the pages readable and marks them clean. On ext4 over a full loop device, `fdatasync` failed; a new descriptor read the data and its `fsync` succeeded; after eviction the data was zeros. A restarted replica would have counted those entries toward a quorum. | Recovery writes the last commit again before it syncs. With that added to the experiment's system calls, the data survived. | `SyncOrderTest` |
| Refusing load below 1 GiB and 10% free keeps the disk from filling. | A universal compaction can rewrite every table file before it deletes one, and `EnoughRoomForCompaction` checks free space only after an earlier error in the same process. On four disks of 500 to 1,000 MiB the state store failed at 57 to 79% use, and again after each of two restarts. Replicas hold the same data, so they could fail together. | See [Disk space](#disk-space). | `DiskSpaceGuardTest` |
| `HttpURLConnection` sends a request once. | `HttpClient.parseHTTP` resends a buffered POST if the connection ends before the response. A step-down has no id, and could run twice. | A request that is not idempotent streams its body. The others do not, because a streamed request loses the body of a 401. | `AdminClientTest` |
| Every TLS handshake checks the certificate's expiry. | Netty issues TLS 1.3 tickets by default, here valid for two days, and resumption bypasses the trust manager. A client with an expired certificate resumed twice in a row. | The trust manager implements Netty's resumption hook. The same client is now refused. | `CachingTrustManagerTest` |
| A directory that exists is durable. | fsync(2) requires a sync of the parent, which `mkdir -p`, `local up` or a killed process had not made. By reading only; no loss was reproduced. | Every readable ancestor on the same file system is synced. | `DurableFilesTest` |
| Renaming `NAME.tmp` publishes a whole file. | Two writers shared that name, so one could rename the other's empty file over `cluster.yaml`. rename(2) also replaces a symbolic link, not its target. | A random temporary name, beside the resolved target. | `DurableFilesTest` |
| A dead RESP client's connection ends. | Without keepalive an idle connection never does, and counts toward the limit of 10,000. Redis probes after 300 s. | `SO_KEEPALIVE`, with the kernel's timing. | `RespConnectionTest` |
| `MATCH` behaves as in Redis. | 141 of 8,893 enumerated patterns differed. In Redis an escaped byte never begins a range, and `]` can end one. A test asserted the opposite. | The same rules. Three patterns still differ: two or more `*` match the empty key here, as one does. | `RespCommandsTest` |
| Every `pan:1:` line is a violation. | A state vector overflow prints one too, which would be shown as `VIOLATES aborting`. It was never a success. | It is an incomplete search, with its cause. | `IncompleteSearchTest` |

### Disk space

| Option | Result |
|---|---|
| Only document the space | The manual asked for three times the rows. 235 MiB of overwritten rows failed on 700 MiB. |
| `SstFileManager`'s space limit | Not tried. It skips the compaction but refuses no load. |
| Refuse load once a second copy of the table files barely fits | Not tried alone: old versions would never be dropped, so the refusal would be permanent. |
| Also lower the sorted-run trigger to 1 | Wrong guess. Overwrites still ended in a lasting refusal, after 1,340 MiB, presumably because the minimum merge width is 4. |
| Also call `compactRange` | Not tried: it can flush the memtable between two checkpoints. |
| Also set the periodic compaction age to 1 s, for one sample | Chosen. The overwrites ran to the end of the experiment, 3,000 MiB. Inserts were refused at 46% use on all three disks, without a failure. |

If a second copy does not fit at all, compactions are disabled, also at the start, so the node stays up. The price is that table files
never take more than half of a disk. The reservation is per node, so nodes that share a disk can still fill it together.

A draft of the test wrote with the write-ahead log enabled, and filled the machine's disk for some seconds: RocksDB preallocates 1.1
times the write buffer for that log, here 70 GiB. The state store never enables it, and `max_total_wal_size` now limits the damage.

## Assumptions that held

| Relied on | Source or experiment |
|---|---|
| No flush between checkpoints | `ShouldFlushNow`: the size limit is clamped to 64 GiB, and the range-deletion, scan and shared-buffer triggers default to 0. Closing flushes only without `avoid_flush_during_shutdown`. Recovery from a full disk obeys the listener's veto. |
| `flush` takes its cut at once and does not wait | `FlushMemTable` switches the memtable before it returns. |
| No immutable memtable means a durable checkpoint | `FlushJob` syncs the directory, and `RemoveMemTablesOrRestoreFlags` removes a memtable only after a successful manifest write. |
| Background failures are noticed | Failed flushes and compactions both raise `background-errors`; seen on the full disks. |
| A manifest whose sync failed is not reused | `reuse_manifest_on_open` defaults to false. |
| Range deletion | The range is half-open, and a reversed one is an error, which the store filters out. |
| Snapshots and native handles | RocksJava has no finalizers, so nothing is freed early. The database closes before its options, and an iterator before its bound. `close` ignores the error for an unreleased snapshot, and `RocksReader` refuses later use. |
| `fdatasync` covers a growing file | fsync(2) includes the size. Preallocation writes zeros, so it relies on nothing more. |
| Each rename is durable | Segments, snapshots, identity and cluster files sync the directory afterwards. A snapshot's background sync uses the writer's descriptor, and its result is read before the commit. |
| No interrupt closes a log file | `FileChannel` is interruptible, but `GroupCommitter` ends through its queue. |
| Bounded input with `autoRead` off | `SslHandler` and the decoders read on only while they have delivered nothing. After a half-close, epoll delivers the rest, at most the socket buffer. |
| Bounded output without `isWritable` | The byte counts end with the write's promise, which under TLS belongs to the encrypted write. A write to a closed channel releases its buffer, and a failed write closes the channel. |
| Reference counts | `MERGE_CUMULATOR` releases what it replaces. Two TLS nodes with paranoid leak detection reported nothing after a short run with refused handshakes, half-closes and a backup. |
| A scheduled task follows the next poll | `runAllTasks` fetches scheduled tasks once per iteration. |
| Client authentication | A peer without a certificate, or with an expired one, gets an alert. |
| No host name check | Netty 4.2 enables it by default, and the peers turn it off explicitly. The JDK's HTTPS client leaves it to an extended trust manager. |
| A truncated HTTP response is no answer | JDK 17 returns a short body without an error, but that is never a complete JSON object, so it counts as no reply. |
| RESP encodings | Null, map, `NOPROTO` and the names of the `HELLO` fields agree with the specifications. |
| Stock clients | Besides those in the tests, Lettuce 7.9.0 and redis-py 7.4.0 ran the data commands, the latter also with RESP3 and over TLS. Their transactions failed and wrote nothing. |
| An incomplete search is no success | In `pan.c` the depth limit, the memory limit and an early end print a line that `VerifierOutput` matches. `SIGINT`, a failed allocation and a vector overflow all exited with 0, and printed one. `spin -a` exits with 1 on an undeclared variable. |
| The model does not overflow | Spin wraps a `byte` silently. With `byte` defined as `short`, all 29 default searches had the same state counts. |
| No choice is lost in a `d_step` | Spin silently takes the first enabled branch there. By reading, the guards within the actions exclude each other. |

## The speed changes after ebdf874

A model that wrote none of them read the changes to storage, the shard, Raft, the client, the router and backups, up to f587a65.
It found no wrong answer and no loss of data, and one fault.

| Assumed | Actual behavior | Fix | Test |
|---|---|---|---|
| Reading may resume on a half-closed channel. | With Netty's epoll transport the channel then closes, and the replies of the running commands are lost. At ebdf874 a pipeline of 20,000 SETs got 18,230 to 18,895 replies. With the 200 µs read delay, 43 of 100 paced pipelines of 210 lost replies too, most of them all. The existing test used an embedded channel, and passed. | `autoRead` does not change after the input has ended. Both experiments now get every reply. HTTP, its only other user, never resumed. | `RespHalfCloseTest` |

| Relied on | Source, experiment or reasoning |
|---|---|
| Two threads may use one database | RocksDB's `db.h`, read at another version than the product's. |
| Checkpoints, snapshots, scans and range deletions see queued writes | By reading: each drains first, and a write leaves the queue and its index only after the database has it. [Planted bugs](planted-bugs.md) Q1 to Q14 test this. |
| The writer thread may compute digests | The source of the xxHash function has only final fields. |
| Late digest changes make no replica diverge | By reading: they commute, and every replicated use waits for them. |
| A cached digest is never stale | By reading: each opened state has its own namespace, and a chunk never gets a former storage id again. |
| A superseded SET may return OK | By reasoning: it is linearized just before its successor, which was invoked after it and applied before its reply. After an eviction it gets `UNKNOWN`. |
| A flush that the halt cancels is not reported as durable | In eight runs with a cancellation 0 to 100 ms into a flush, no callback ran, and the store reopened without that checkpoint. |
| The direct writes on one core keep the store's contract | The state store's tests passed with `-XX:ActiveProcessorCount=1`. |
| Data from ebdf874 opens, with its digests | A cluster at ebdf874 was killed under load just after a reshard began, and restarted at 43252f9. That reshard and eight more committed, each across a kill of one or all servers. 700,236 pipelined operations and a final read of 31,724 keys matched a sequential model; 1,416 keys left the model after an error. No checksum differed. |

The sources of the JDK's concurrent collections, protobuf and Netty's epoll transport were not read for this review, so why that
transport closes the channel is not known.

## Known and left

- That a torn write damages no byte outside itself depends on the device, and was not checked.
- BoringSSL under Netty closes both directions on `close_notify`. Commands sent just before it run, but get no reply. A TCP half-close
  alone gets its replies.
- An open TLS connection outlives its certificate. Renewal does not extend the CA's ten years.
- Two membership commands that edit one cluster file at the same moment can lose one edit. The file stays valid.
- The first read after a range deletion rebuilds the list of all range tombstones in the memtable, so alternating them is quadratic.
- Table ingestion was not in use. It flushes a memtable that overlaps the file, which would be a flush between checkpoints.
- Netty runs queued tasks for up to 1 s without polling, as long as the queue stays non-empty.
- The `rocksdb` log store tolerates only an incomplete last record. Other damage from a torn write makes it refuse to open.
- Opening a data directory twice in one process fails, but also releases the first lock (fcntl(2)). A process runs one node.

## Interrupted writes of the manifest

This held up to 0.7.0. A start now [restores that page](manifest-tail.md).

The Raft log survives the loss of the pages of an interrupted write, but RocksDB's manifest may not. The node then replays the lost flushes from its log, or it reports
[damaged stores](../../docs/operating/scrub.md#damage-that-all-replicas-share), which count as the group's one wrong disk. If the manifest has lost the record of a moved table file, a
[marker file](../../runtime/storage/README.md#files) shows that. If the marker is lost too, the start deletes the table file, and the replica needs a rebuild.
