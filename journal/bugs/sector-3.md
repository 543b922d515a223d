# sector-3: a start deleted the moved rows' only file, if the manifest had lost its record

**Found by.** A model testing the fix of [torn-1](torn-1.md). It killed a move's only recipient 50 ms after the commit, and zeroed or truncated the manifest's last record, an ingestion. That damage was constructed.

**How it showed.** The server started without an error, and deleted the ingested table file. The shard waited for a snapshot for ever, and `salvage` wrote no row. No answer was wrong.

**Cause.** RocksDB takes a zeroed or truncated end of its manifest for a torn write. The start accepted that older state because the log reached back to it, but ingested rows are not in the log.

**Fix.** After each ingestion, and before the shard learns of it, `ManifestMarker` syncs the manifest, and then records its length and the checksum of its last 4 KiB. A start that does not find those bytes reports corruption before
RocksDB opens the store for writing, so it deletes no file. A kill or a power cut that keeps synced bytes cannot contradict the marker. Releases without the marker ignore it, and each start writes a new manifest, so the format's version is unchanged.

The check of `damaged/` now runs `ManifestCheck` too. By reading, it would otherwise have called such a store intact, and the node would have restored it and failed again.

| Option, judged by reasoning | Why not |
|---|---|
| Call every zeroed end corruption | An ordinary power cut can leave one, and it misses a truncation. |
| Keep the startup links until the logs are replayed without a gap | Gaps also follow ordinary kills during a copy, and a replay waits for a leader, so the links would hold disk space without a bound. It reports nothing. |
| Record the manifest's length from before the ingestion | It saves a sync, but the record of a concurrent flush would satisfy it. |

**Cost.** Two more syncs for each ingestion, on the store's writer thread. It was not measured.

**On real processes.** The script's zeroed and truncated manifests were both reported as corruption, and its control kept all 12,000 rows. Ten kills of a recipient within 60 ms of an ingestion caused no report, and lost no row.

**Limits.** The manifest is not repaired: a shard of one replica stays down, with its table files kept. The loss goes unnoticed as before if the marker is damaged too, or could not be written, which the node logs.
By reading, a failed write of the manifest in the instant between an ingestion and its marker, followed by a crash before the next manifest, could cause a false report.

**Test.** `ManifestMarkerTest`. Both cases of `lostIngestionRecordIsCorruptionAndDeletesNoTableFile` fail without the check.

**Cost with one replica.** The whole server exits, so its intact shards cannot be read or salvaged either. A model that tested this salvaged one after deleting `state/manifest.synced`. That start deletes the moved file, so do it on a copy of the directory.
