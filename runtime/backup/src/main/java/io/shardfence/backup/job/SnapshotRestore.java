package io.shardfence.backup.job;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.backup.SnapshotInfo;
import io.shardfence.api.backup.SnapshotReader;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.load.TableSizeEstimator;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BlobReader;
import io.shardfence.backup.repository.RunWriter;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.PartSummary;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Snapshot files on the command's machine. It converts them to the format of a backup, and serves that to the servers. */
public final class SnapshotRestore implements RestoreSource, Closeable {
    private final BackupSet snapshots;
    private final LoadJobs jobs;
    private final TemporaryBackup files;
    private BackupManifest manifest = BackupManifest.getDefaultInstance();

    public SnapshotRestore(BackupSet snapshots, LoadJobs jobs, Path temporaryDirectory) throws IOException {
        this.snapshots = snapshots;
        this.jobs = jobs;
        files = new TemporaryBackup(temporaryDirectory);
    }

    @Override
    public String getDigest() {
        return snapshots.getDigest();
    }

    @Override
    public String getLocation() {
        return snapshots.getLocation();
    }

    @Override
    public long prepareLoad() throws IOException, InterruptedException {
        manifest = files.writeManifest(
                snapshots.getFirstHeader().chunkCount(),
                ParallelTasks.runTasks(snapshots.getSnapshots(), this::convertSnapshot));
        return Math.max(
                manifest.getTotalByteCount(),
                TableSizeEstimator.estimateBytes(new BackupReader(BlobReader.createUnencrypted(files), manifest)));
    }

    @Override
    public void loadRows(ShardfenceClient client, LoadSpec.Builder spec) throws IOException, InterruptedException {
        spec.setServedManifest(manifest.toByteString()).setExpectedRowCount(getRowCount());
        jobs.serveJob(jobs.submitRestore(spec, LoadJobs.describeServedFiles(getLocation())), client, files);
    }

    @Override
    public void readRows(RowConsumer consumer) throws IOException, InterruptedException {
        ParallelTasks.runTasks(snapshots.getSnapshots(), snapshot -> {
            SnapshotReader.readVerifiedSnapshot(snapshot, consumer);
            return snapshot;
        });
    }

    @Override
    public long getRowCount() {
        return snapshots.getRowCount();
    }

    @Override
    public void close() throws IOException {
        files.close();
    }

    private PartSummary convertSnapshot(SnapshotInfo snapshot) throws IOException, InterruptedException {
        RunWriter run = files.createRun();
        try {
            SnapshotReader.readVerifiedSnapshot(snapshot, (key, value) -> {
                try {
                    run.addRow(Positions.hashKey(key), RowChecksums.createRow(key, value));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return files.writePart(snapshot.header().chunks(), List.of(run.finishRun()));
    }
}
