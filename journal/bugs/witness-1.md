# witness-1: one flipped bit in a table file's properties fails the server instead of one replica

A model checking a record of clients' requests found it in 0.6.1. No read returned a wrong row.

It flipped one bit of the name `rocksdb.merge.operands` in a moved table file that held rows of one shard, and started a scrub.

| Replicas | Flipped bit | Result |
|---|---|---|
| 2 | In the name | In both runs the server exited 1 with `properties unsorted. The data directory is corrupt`, and again after each of two restarts. Its intact peer had no quorum. |
| 3 | In the name | In one run, the server moved its stores to `damaged/` and rebuilt every replica. |
| 2 | In a value of the same block | Only that shard's replica stopped, and was rebuilt within a second, as [the manual](../../docs/operating/scrub.md#findings) promises. |

In a sweep over three small files, 24 single-bit flips had this effect, all in the ingested file. No flip or truncation gave a wrong row.

## Cause

RocksDB parses the properties block before it reports the block's checksum. Its errors `properties unsorted` and `An external sst file with version ...` name no file.
`BackgroundErrors.reportCorruption` finds the damaged range only from a file name in the message, so the whole store fails.

## Fix

After a corruption without a file name, `DamagedTableSearch` opens each live file with `SstFileReader`, and the ranges of those that fail are reported. The store fails only if none does.

That was the proposed fix, and it was not enough. A sweep that flipped one bit in each of a file's last 1,200 bytes left 7 flips that still failed the store: `An external sst file with version 2 have global seqno
property with value ...`. No checksum covers that property, and a reader outside the database has no manifest to compare it with, so the file opens. If no file fails to open, the search therefore reads each file's
first and last key through the database. With that, none of the 1,200 flips failed another file's keys, and none gave a wrong row.

| Other option, by reasoning | Why not |
|---|---|
| Only the reads through the database | They miss a file whose two boundary keys have newer versions, as those of a shard's small metadata file do. |
| An iterator's seek instead of a read | It also opens the next file of each level, which can be another shard's. |
| Verify every block of every file | It reads the whole store, and still passes the sequence number. |
| Search only the files of the failed key | A compaction's error has no key. |

**Cost.** One open of each file, once for each such damage, on the thread that met it. It was not timed on a large store; a synchronous read would block the logic thread meanwhile.
A healthy file under the damaged one can be reported with it by the second search. That file holds rows of the same shard.

## Tests

`RocksStateStoreTest.damagedPropertyNameFailsOnlyTheKeysOfItsFile`, `damagedSequenceNumberOfAnIngestedFileFailsOnlyItsKeys`, and every 19th flip of the sweep.
