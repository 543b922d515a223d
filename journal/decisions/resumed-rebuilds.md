# A rebuild survives a restart of its source

## Problem

The receiver recorded its next key, but the source's storage snapshot died with its process. A restart in the last minute of a transfer of 280 GiB repeated all of it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Go on from a newer snapshot, and replay the log over both parts | Entries are not idempotent: conditional writes, sessions and copies read the state. |
| Compare digests of the received part, and send what differs | Keys are hashed, so an hour's writes touch every file. Small segments would work, but both sides read everything again. |
| Store the changed keys at the source, and send those rows | A second kind of transfer, with a state that is mixed between two indexes. |
| Make the [preserved rows](snapshot-renewal.md) durable | They lag the overwrites by a second, and a flush may fall in between. |
| **Keep a RocksDB checkpoint of the range beside the snapshot, and read it only after a restart** | Chosen. No message changes, so neither does `rebuild.pml`. |

The checkpoint's hard links keep each file that compaction replaces. At 150 writes a second that is about 1.5 MiB/s, or 5 GiB in an hour, by calculation.
Since a running source does not need it, it is deleted as soon as it takes a third of the space beyond the margin, and a restart then repeats the transfer as before.

## The store's files are not sent as they are

A file of the last level holds a range's current rows only if no level above it has a key in that range. Keys are hashed, and the upper levels hold a tenth of the rows, so on a
written store no file qualifies. Sending all levels would need their sequence numbers, which an ingestion replaces, and would send old versions to a disk that has no room for them.
The [end-to-end digest](end-to-end-integrity.md) also has to read the rows. This was reasoned, and not built. [They now are](store-files.md), with the upper entries in a file of their own.
