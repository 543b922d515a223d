package io.shardfence.cli.backup;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.routing.SnapshotSink.Header;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** What the backup commands print. */
final class BackupReports {
    private BackupReports() {}

    static Map<String, Object> createTree(Path path, Header header, long rowCount, long byteCount) {
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("outcome", Map.of("status", "ok"));
        tree.put("path", path.toString());
        tree.put("cluster_id", header.clusterId());
        tree.put("map_version", header.mapVersion());
        tree.put("time_us", header.timeUs());
        tree.put("row_count", rowCount);
        tree.put("byte_count", byteCount);
        return tree;
    }

    static Map<String, Object> createTree(Path directory, BackupSet backup) {
        Map<String, Object> tree =
                createTree(directory, backup.getFirstHeader(), backup.getRowCount(), backup.getByteCount());
        tree.put("shard_count", backup.getSnapshots().size());
        return tree;
    }

    static String formatContents(Header header, long rowCount, long byteCount) {
        return Text.formatCount(rowCount, "row") + ", " + Sizes.formatBytes(byteCount) + ", map version "
                + header.mapVersion() + ", taken " + Text.formatTime(header.timeUs());
    }

    static String formatSummary(String verb, Path directory, BackupSet backup) {
        return verb + " " + Text.escapeUnprintable(directory.toString()) + ": "
                + Text.formatCount(backup.getSnapshots().size(), "shard") + ", "
                + formatContents(backup.getFirstHeader(), backup.getRowCount(), backup.getByteCount());
    }
}
