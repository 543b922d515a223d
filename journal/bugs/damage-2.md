# damage-2: a truncated newest log segment was taken for a torn write

**Found by.** A model that truncated each file of a real server in turn, for [damage-1](damage-1.md).

**How it showed.** A shard with one replica started without an error, and answered "not found" for acknowledged rows.

**Cause.** The only evidence that a record had been synced was a later batch in the same file, which a truncation removes too.

**Fix.** The sync marker has [contents](../../runtime/storage/README.md#segmented-log), and the log says that the marker exists.

| Evidence | Detects | Durable |
|---|---|---|
| The end of the last sync | Any lost or damaged synced record, also in the last commit | When the kernel writes it back. It is exact unless the machine failed. |
| The segment's file size | A truncation, also after a power failure | Before a record beyond the previous size is acknowledged |
| A flag in `BEGIN_BATCH` | An incomplete copy that also lacks the marker | With the batch |

The node truncates the segment itself at a start and after a failed write, and first clears the recorded size. Logs of earlier releases have neither marker nor flag, and open as before.

| Rejected, by reasoning | Why |
|---|---|
| Sync the marker with each commit | Two syncs in sequence for every write |
| Rename the marker with each commit | A directory operation for every write, and it still lags after a power failure |
| Only the unsynced offset | Writeback takes up to 30 s, and the writes at risk are those of the 15 s since the last flush. |
| A file that ends inside a record is damaged | A crash during a commit that extends the file leaves that too. |

**Cost.** One buffered write of 20 bytes for each commit. One more `fdatasync` for each segment, and, while a new file grows, for each 256 KiB of small commits, or each quarter of its size in large ones, up to 1 MiB.
A truncation that removed only preallocated zeros counts as damage too.

[torn-1](torn-1.md) has since made each commit sync the marker, which replaced the file size and ended the following limit.

**Limit.** Damage inside the last commit before a power failure, which leaves the file's size, cannot be told from a torn write. While the marker cannot be written, the log goes on without it.

**Tests.** In `SegmentedLogStoreTest`: `truncatedNewestSegmentIsReportedAsCorruption`, `flippedBitInTheLastCommitIsReportedAsCorruption`, `truncatedSegmentWithoutItsSyncMarkerIsReportedAsCorruption`,
`truncationBeyondALaggingSyncMarkerIsReportedAsCorruption` and `tornTailBeyondTheSyncMarkerIsNotCorruption`. Two tests of torn writes deleted the marker after a later commit than the first, which no crash does. They now leave an earlier marker.
