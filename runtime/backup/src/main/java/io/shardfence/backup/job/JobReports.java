package io.shardfence.backup.job;

import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupSummary;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.PruneSummary;
import java.util.LinkedHashMap;
import java.util.Map;

/** The JSON of the backup commands and their HTTP routes. */
public final class JobReports {
    private JobReports() {}

    public static Map<String, Object> createOkTree() {
        return new LinkedHashMap<>(Map.of("outcome", Map.of("status", "ok")));
    }

    public static Map<String, Object> createBackupTree(BackupSummary backup) {
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("backup", backup.getBackup());
        tree.put("time_us", backup.getTimeUs());
        tree.put("map_version", backup.getMapVersion());
        if (backup.hasHistoryId()) {
            tree.put("history_id", backup.getHistoryId());
        }
        tree.put("incremental", backup.getIncremental());
        tree.put("layer_count", backup.getLayerCount());
        tree.put("uploaded_row_count", backup.getUploadedRowCount());
        tree.put("added_byte_count", backup.getAddedByteCount());
        tree.put("total_byte_count", backup.getTotalByteCount());
        tree.put("unconfirmed_shards", backup.getUnconfirmedShardsList());
        Repositories.findDefect(backup).ifPresent(defect -> tree.put("defect", defect));
        return tree;
    }

    public static Map<String, Object> createResultTree(String location, String clusterId, JobResult result) {
        Map<String, Object> tree = createOkTree();
        if (result.hasMerge()) {
            tree.put("merged_layer_count", result.getMerge().getMergedLayerCount());
            tree.put("added_byte_count", result.getMerge().getAddedByteCount());
            return tree;
        } else if (result.hasPrune()) {
            PruneSummary prune = result.getPrune();
            tree.put("deleted", prune.getDeletedList());
            tree.put("kept", prune.getKeptList());
            tree.put("earlier_history_backups", prune.getEarlierHistoryBackupsList());
            tree.put("restore_pins", prune.getRestorePinsList());
            return tree;
        }
        tree.put("repository", location);
        tree.put("cluster_id", clusterId);
        tree.putAll(createBackupTree(result.getBackup()));
        if (result.hasRowCount()) {
            tree.put("row_count", result.getRowCount());
            tree.put("byte_count", result.getByteCount());
        }
        if (result.hasStopId()) {
            tree.put("stop_id", result.getStopId());
            tree.put("hold_ms", result.getHoldMs());
            tree.put("one_instant", true);
        }
        return tree;
    }
}
