# An incremental backup reads only later table files

## Problem

An incremental backup scanned every row, on two replicas, to find those of a recent [version](row-versions.md). On 0.6.2, with one replica, a night of 2% read 0.92 bytes from disk for each logical byte of the store, and took
6 CPU-seconds a GiB. At 100 TB that is half an hour on every server, so a backup every five minutes was impossible.

## Options

The figures are from a trial on 1 GiB of JSON payments in four levels: CPU-seconds for each GiB of the store, and bytes read for each of its bytes.

| Option | 2% changed | 0.1% | Verdict |
|---|---|---|---|
| One iterator in place of one for each page | 1.9; 0.28 | 1.9; 0.28 | The cost still follows the store. |
| An index of changed keys, and lookups | 0.51; 0.03 | 0.02; 0.001 | A second put for each `SET`, and one more table that moves must carry. |
| Skip files by their largest sequence number | | | **Silently missed 7.7% of the changes,** because the last level resets sequence numbers. |
| The highest row version as a table property | | | RocksJava cannot define a collector. |
| **Skip files by their number** | 0.33; 0.05 | 0.04; 0.004 | Chosen |

## Where the mark is taken

The first plan marked each cut. But rows written between the rise of the version and the cut have the new version, and lie before that mark. One replica would skip them and another, after a compaction, would not.
Both backups would be right, yet their digests would differ, and the [confirmation](backup-confirmation.md) would fail.

So a replica marks the store when its row version rises. The statement "no file up to this number has a row of this shard at version V or later" is about immutable files, so it stays true after a restart, a rebuild or the removal of the replica.
The selected rows are then exactly those of version V or later, on every replica, whatever it skips. A page ends by the bytes of selected rows, or after a number of chunks that hold about 256 MiB, so that a replica without a mark still answers in time.

A skipped file can hide a newer value or a tombstone of a key, so an older value from a later file can appear. That value was written before the mark, and so has a lower version, and is ignored.

Three ways to break the statement were found by reasoning, before any test:

| Case | Rule |
|---|---|
| A donor reaches V first, and the recipient stages its rows before its own mark. | A commit withdraws the marks that were taken since its copy began. The scan then uses an earlier mark. |
| An ingestion is durable by itself. After a crash, the log's replay raises the version again, when the file already exists. | Marks lie in files of their own, are durable before an ingestion, and the first one counts. A key in the store would have been lost with the batch. |
| After a rollback a version rises a second time, while deleted rows of the former history are still in files. | A mark is taken only for a version above all that the store has seen for that shard. |

A crash can also free file numbers, so a start lowers each mark to the highest live number.

## Finding a file's number

A table filter gets only the file's properties, and RocksJava leaves out its number.

| Option | Verdict |
|---|---|
| List the later files before the scan, and select by their sizes, as the trial did | A compaction between the list and the iterator makes a file that is in no list, and is skipped. |
| Skip by the sizes of the earlier files | With rows of one size, a rewritten file has the sizes of its predecessor, and is skipped. `SkippedTablesTest` has such files. |
| The C API's filter through JNA, which has a unique id | Its read options keep the callback outside the C++ object that Java allocates. |
| **A listener maps sizes to the highest number that has them** | Chosen. RocksDB reports a file before a reader sees it. An unknown file is read. |

## Other changes

Rows were checked and digested on the event loop, and the confirming replica copied each into the heap. A visitor now does that on the reading thread. The pacer was charged for uncompressed bytes, four times too many for JSON; it now gets
the bytes of the blocks that the thread has read. A fixed readahead of 512 KiB for each level and page read the store three times, so RocksDB's growing one is used.

The first version tested a row's version before its checksum, to save time. A simulated bit flip in the version then hid a change, which only the second replica noticed. Every scanned row is now checked.

With 700 MiB on six servers, a backup after 2% read at most 0.02 bytes for each byte, against 0.9 to 1.1 in 0.6.2, and took 1.1 to 1.6 s against 2.7 to 3.6. In such a store the changes have not yet been compacted into
the last level, so an older one will read more. The changes of this page were not timed one by one.

## What is lost

An incremental backup no longer reads old rows, so it no longer finds damage in them. The scrub does.
