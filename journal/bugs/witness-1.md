# witness-1: one flipped bit in a table file's properties fails the server instead of one replica

A model checking a record of clients' requests found it in 0.6.1. It is open. No read returned a wrong row.

It flipped one bit of the name `rocksdb.merge.operands` in a moved table file that held rows of one shard, and started a scrub.

| Replicas | Flipped bit | Result |
|---|---|---|
| 2 | In the name | In both runs the server exited 1 with `properties unsorted. The data directory is corrupt`, and again after each of two restarts. Its intact peer had no quorum. |
| 3 | In the name | In one run, the server moved its stores to `damaged/` and rebuilt every replica. |
| 2 | In a value of the same block | Only that shard's replica stopped, and was rebuilt within a second, as [the manual](../../docs/scrub.md#findings) promises. |

In a sweep over three small files, 24 single-bit flips had this effect, all in the ingested file. No flip or truncation gave a wrong row.

## Cause

RocksDB parses the properties block before it reports the block's checksum. Its errors `properties unsorted` and `An external sst file with version ...` name no file.
`BackgroundErrors.reportCorruption` finds the damaged range only from a file name in the message, so the whole store fails.

## Proposed fix

After a corruption without a file name, open each live file with `SstFileReader`, and report the ranges of those that fail. It was not tried, because the bug was found just before the release.

## Test

`RocksStateStoreTest.damagedPropertyNameFailsOnlyTheKeysOfItsFile` is expected to fail. `damagedPropertyValueFailsOnlyTheKeysOfItsFile` is its control.
