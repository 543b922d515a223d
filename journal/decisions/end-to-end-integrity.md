# Every moved byte is checked against what the donor read

## Problem

In 0.3.0 the donor computed a table file's checksum by reading the finished file back. One bit that flipped before that got a valid checksum, reached all three
recipients, and the donor then deleted its rows. `ExportIntegrityTest` in its first form (commit ca01c34) failed on 0.3.0's `TableWriter` for that reason.

## Options

| Option | Decodes of each row | Verdict |
|---|---|---|
| RocksDB's `verifyChecksum` on each recipient | 0 | Misses damage before a block's checksum is taken, and a dropped row. |
| Each recipient decodes its file, and compares a row digest from the donor | 3 | Sound for the rows, but reads no unused part of the file. Not built. |
| The donor takes the checksum, then decodes the file and compares the digest. Each recipient reads its file back and compares the checksum. | 1 | Chosen |

The order matters. Damage before the checksum fails the donor's comparison of rows, and damage after it fails the recipients' comparison of bytes. With the
opposite order, damage between the two steps would pass both. `ExportedFile.verifyRows` holds that order once, for the real store and for the simulator, whose fault
`EXPORT_DAMAGE` strikes before each of four steps.

Exports have no Bloom filters. Decoding the rows does not exercise a filter, and a wrong bit in one would hide a row on all three replicas alike.

## Cost

On `dense`, with both the donor's decoding and the recipients' read-back switched off in alternating 3 s slots: 109 and 101 MiB/s without them, 90, 88 and 74 with them,
in an early build in which verification shared its threads with the writes. They have separate threads now; that comparison was not repeated.
The read-back doubles a recipient's disk traffic. It stays, because a shard with one replica has no other protection against a write that went wrong.

## What a failure does

0.3.0 blamed the suppliers of a corrupt file, which verified their own. Files are now disposable, so a failed fetch simply ends. A follower tries its next source,
and a leader's failure makes the donor export the rows again.

## Limits

- The digest begins where RocksDB has decompressed a row. Damage in the donor's memory before that is not seen.
- A sequential read does not use the keys of the index, so they are [checked by lookups](../bugs/memory-1.md).
- Damage after a recipient's read-back affects that replica alone, and is left to block checksums and the scrub.
