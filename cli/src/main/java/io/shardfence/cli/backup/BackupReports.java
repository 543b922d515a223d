package io.shardfence.cli.backup;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.backup.job.JobReports;
import io.shardfence.backup.job.SubmittedJob;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.OutcomeText;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupSummary;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.routing.SnapshotSink.Header;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** What the backup commands print. */
final class BackupReports {
    private BackupReports() {}

    static Map<String, Object> createTree(Path path, Header header, long rowCount, long byteCount) {
        Map<String, Object> tree = createOkTree();
        tree.put("path", path.toString());
        tree.put("cluster_id", header.clusterId());
        if (header.historyId() != 0) {
            tree.put("history_id", Histories.formatId(header.historyId()));
        }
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

    /** Adds the unconfirmed shards of {@code backup} to {@code tree}, and describes them if there are any. */
    static Optional<String> addUnconfirmedShards(Map<String, Object> tree, BackupSet backup) {
        List<Integer> shards = backup.listUnconfirmedShards();
        tree.put("unconfirmed_shards", shards);
        return shards.isEmpty()
                ? Optional.empty()
                : Optional.of("the snapshots may lack rows of shards " + shards
                        + ", which no second replica has confirmed, as their .unconfirmed files record");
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

    static Map<String, Object> createManifestTree(BackupManifest manifest) {
        return JobReports.createBackupTree(Catalog.summarizeBackup(manifest));
    }

    static Map<String, Object> createResultTree(Repository repository, BackupManifest manifest) {
        return createResultTree(
                repository,
                JobResult.newBuilder()
                        .setBackup(Catalog.summarizeBackup(manifest))
                        .build());
    }

    static Map<String, Object> createResultTree(Repository repository, JobResult result) {
        return JobReports.createResultTree(repository.getAccess().getLocation(), repository.getClusterId(), result);
    }

    /** Adds the id of {@code job} to {@code tree}, and whether an earlier command began it. Returns the matching suffix of the text. */
    static String addJob(Map<String, Object> tree, SubmittedJob job) {
        tree.put("job", job.getId());
        tree.put("replayed", job.isReplayed());
        return job.isReplayed() ? "\n" + OutcomeText.REPLAY_NOTE : "";
    }

    static Map<String, Object> createOkTree() {
        return JobReports.createOkTree();
    }

    static Map<String, Object> addCounts(Map<String, Object> tree, RowCounter counter) {
        tree.put("row_count", counter.getRowCount());
        tree.put("byte_count", counter.getByteCount());
        return tree;
    }

    static String formatCounts(RowCounter counter) {
        return Text.formatCount(counter.getRowCount(), "row") + ", " + Sizes.formatBytes(counter.getByteCount());
    }

    /** For a backup that the user has named. */
    static void warnOfDefect(BackupManifest manifest, Consumer<String> notices) {
        Catalog.findDefect(manifest).ifPresent(defect -> notices.accept("warning: " + defect));
    }

    /** Returns the exit code of a command that has added or verified {@code backup}, and gives {@code tree} the matching outcome. */
    static int reportDefect(BackupSummary backup, Map<String, Object> tree, Consumer<String> notices) {
        return Repositories.findDefect(backup)
                .map(defect -> reportRejection(defect, tree, notices))
                .orElse(ExitCodes.OK);
    }

    static int reportRejection(String reason, Map<String, Object> tree, Consumer<String> notices) {
        notices.accept("rejected: " + reason);
        tree.put("outcome", Map.of("status", "rejected", "reason", reason));
        return ExitCodes.REFUSED;
    }

    static String formatKind(BackupSummary backup) {
        return backup.getIncremental() ? "incremental" : "full";
    }

    static String formatBackup(BackupManifest manifest) {
        return formatBackup(Catalog.summarizeBackup(manifest));
    }

    static String formatBackup(BackupSummary backup) {
        return "backup " + backup.getBackup() + " (" + formatKind(backup) + ", taken "
                + Text.formatTime(backup.getTimeUs()) + ")";
    }

    static String formatUpload(BackupSummary backup) {
        return "added " + formatBackup(backup) + ": "
                + Text.formatCount(backup.getUploadedRowCount(), backup.getIncremental() ? "change" : "row")
                + " in " + Sizes.formatBytes(backup.getAddedByteCount());
    }
}
