# A copy of the manifest's last page

## Problem

An interrupted write may destroy its own 4 KiB page. RocksDB appends to its manifest in place, so that page also has synced records: [replicas-2](../bugs/replicas-2.md). RocksJava offers no hook between two appends, and no file system of one's own.

## Options

Only the last was built. The figures are by calculation.

| Option | Verdict |
|---|---|
| Narrow the fault model | The Raft log survives this fault, and one power cut reaches every replica. |
| A new manifest for each edit (`max_manifest_file_size = 1`) | No append is left, and it needs no code. But 840 GiB are about 27,000 files and 4 MB of manifest, to be written for each ingestion, and on a full disk for the edit that frees space. |
| Copy the page after each ingestion, as the old marker was written | A return to it would name files that later compactions have deleted. |
| **Copy the page after every edit, and delay the edit's effects until then** | Chosen |

## The rule

A record has no irreversible effect before the marker covers it. A start can therefore cut the manifest off at the marked end, whatever follows.

| Edit | Its effect | It waits because |
|---|---|---|
| Flush | The log discards entries | `Flusher` saves the marker before its callbacks. |
| Ingestion | It is reported as durable | `StoreWriter` saves the marker first. |
| Compaction | Its inputs are deleted | RocksDB holds them until its listeners return. |
| `deleteFilesInRanges`, `compactFiles` | The same, without a listener | An open iterator holds the files. |

A start cuts off only if something from the marked page on is damaged. A marker that cannot be written, as on a full disk with copy-on-write, [is deleted](../bugs/stale-manifest-marker.md).
The file is new, and 0.7.0 ignores it. Each opening begins a new manifest, so a marker that a rollback leaves behind matches none.

## Cost

One write of 8 KiB and one `fdatasync` for each flush, compaction and unlinking, as an ingestion had before. The flush's runs on the writer thread. No user's write waits for it directly, and it was not timed.

## What remains

RocksDB begins a new manifest when the old one has grown too large, and deletes the old one at once. If another thread appends to the new one in the moment before the marker is saved, and the power fails in that append, there is no copy.
The same holds for two compactions that end during a shutdown. The start then reports corruption, and the node is rebuilt. That moment is not the same on two servers. It is the known issue [torn-2](../bugs/torn-2.md).
