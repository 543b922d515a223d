package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.ChangeCounter;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.RowFile;
import io.shardfence.api.backup.RowImporter;
import io.shardfence.api.backup.RowSource;
import io.shardfence.api.backup.UnexpectedDeleteException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.load.RowSorter;
import io.shardfence.backup.load.TableSizeEstimator;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BlobReader;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Imports files of JSON Lines into a live cluster. A large input is sorted, and a job has the servers load it as table files. Any other
 * is sent as ordinary writes. Either way, each row takes effect as one SET or SET NX, in the order of the files.
 */
public record FileImport(
        LoadJobs jobs, boolean overwrite, Path temporaryDirectory, long maxSortBytes, Consumer<String> notices) {
    /** A smaller input is faster as ordinary writes, which also leave the balancer alone. */
    private static final long MIN_JOB_INPUT_BYTES = 16 << 20;

    private static final long POLL_INTERVAL_MS = 500;

    /** {@code rowCount} and {@code byteCount} are those of the input. */
    public record Result(long rowCount, long byteCount, long skippedCount, long deleteCount) {}

    /** Throws an IllegalArgumentException that names the first invalid line, before any row is written. */
    public Result importFiles(ClusterFile clusterFile, List<Path> paths) throws IOException, InterruptedException {
        List<RowFile> files = new ArrayList<>();
        try {
            for (Path path : paths) {
                if (!Files.isRegularFile(path)) {
                    throw new IllegalArgumentException(path + " does not exist or is not a regular file");
                }
                files.add(new RowFile(path));
            }
            long inputBytes = files.stream().mapToLong(RowFile::getByteCount).sum();
            Optional<Result> loaded = inputBytes >= MIN_JOB_INPUT_BYTES && prepareJob(inputBytes)
                    ? loadTables(clusterFile, files)
                    : Optional.empty();
            return loaded.isPresent() ? loaded.get() : writeRows(clusterFile, files);
        } finally {
            for (RowFile file : files) {
                file.close();
            }
        }
    }

    /**
     * Returns whether to use a job, which pauses all chunk moves, and is much faster only where the chunks have few rows. Ordinary writes
     * need no coordinator.
     */
    private boolean prepareJob(long inputBytes) throws InterruptedException {
        StatusReply status;
        try {
            status = jobs.admin().getStatus();
        } catch (AdminException e) {
            reportFallback(e);
            return false;
        }
        awaitImports(status.getActiveJobsList());
        if (needsComparison(status)) {
            notices.accept("the rows are sent as ordinary writes, because a range has lost rows");
            return false;
        }
        return jobs.admin().getShards().getShardsList().stream()
                        .mapToLong(ShardSummary::getByteCount)
                        .sum()
                <= inputBytes;
    }

    /** Only {@link RowImporter} compares the skipped rows of a range that has lost rows. A job merely counts them. */
    private boolean needsComparison(StatusReply status) {
        return !overwrite
                && status.getWarningsList().stream()
                        .anyMatch(warning -> warning.contains(RecoveryAdvice.ACCEPT_LOSS_COMMAND));
    }

    /** An active import would make the coordinator refuse this one's job, and ordinary writes are slower than the wait. */
    private void awaitImports(List<Job> activeJobs) throws InterruptedException {
        for (Job job : activeJobs) {
            if (job.getKind().equals("import")) {
                notices.accept("waiting for the end of job " + job.getId()
                        + ", an earlier import; if its command was killed, `abort " + job.getId() + "` ends it now");
                while (!jobs.admin().getJob(job.getId()).hasEndTimeUs()) {
                    Thread.sleep(POLL_INTERVAL_MS);
                }
            }
        }
    }

    /** Returns empty, with nothing written, if the input has deletes or the coordinator refuses the job. */
    private Optional<Result> loadTables(ClusterFile clusterFile, List<RowFile> files)
            throws IOException, InterruptedException {
        try (TemporaryBackup sortedFiles = new TemporaryBackup(temporaryDirectory)) {
            RowSorter.SortedRuns sorted = new RowSorter(
                            sortedFiles,
                            overwrite,
                            Math.min(maxSortBytes, Runtime.getRuntime().maxMemory() / 4))
                    .sortFiles(files);
            for (RowFile file : files) {
                file.requireUnmodified();
            }
            BackupManifest manifest = sortedFiles.writeManifest(
                    1, List.of(sortedFiles.writePart(List.of(ChunkSpace.createRange(0, 1)), sorted.runs())));
            LoadSpec.Builder spec = LoadSpec.newBuilder()
                    .setLoadId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                    .setOverwrite(overwrite)
                    .setServedManifest(manifest.toByteString())
                    .setTableByteCount(TableSizeEstimator.estimateBytes(
                            new BackupReader(BlobReader.createUnencrypted(sortedFiles), manifest)));
            String names = files.stream().map(file -> file.getPath().toString()).collect(Collectors.joining(", "));
            SubmittedJob job;
            try {
                job = jobs.submitJob(
                        BeginRepositoryJobCommand.newBuilder().setImport(spec), LoadJobs.describeServedFiles(names));
            } catch (AdminException e) {
                if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                    throw e;
                }
                reportFallback(e);
                return Optional.empty();
            }
            try (ShardfenceClient client = ShardfenceClient.connect(clusterFile, jobs.timeout())) {
                JobResult loaded = jobs.serveJob(job, client, sortedFiles);
                // Without `overwrite`, a row that repeats a key of the input is skipped too.
                long skippedCount = overwrite ? 0 : sorted.rowCount() - loaded.getRowCount() + loaded.getKeptRowCount();
                // A shard without a leader may have reported its loss only during the job.
                if (skippedCount > 0 && needsComparison(jobs.admin().getStatus())) {
                    throw Failures.createRetryable(
                            "the import has skipped " + skippedCount
                                    + " rows, and a range has lost rows; repeat it, which compares them with the existing ones");
                }
                return Optional.of(new Result(sorted.rowCount(), sorted.byteCount(), skippedCount, 0));
            }
        } catch (UnexpectedDeleteException e) {
            if (!overwrite) {
                throw e;
            }
            notices.accept("the rows are sent as ordinary writes, because the input has deletes");
            return Optional.empty();
        }
    }

    private Result writeRows(ClusterFile clusterFile, List<RowFile> files) throws IOException, InterruptedException {
        RowSource allRows = consumer -> {
            for (RowFile file : files) {
                file.readRows(consumer);
            }
        };
        ChangeCounter counter = new ChangeCounter();
        allRows.readRows(overwrite ? counter : counter.getRows());
        try (ShardfenceClient client = ShardfenceClient.connect(clusterFile, jobs.timeout())) {
            long skippedCount = RowImporter.importRows(client, allRows, overwrite);
            return new Result(
                    counter.getRows().getRowCount(),
                    counter.getRows().getByteCount(),
                    skippedCount,
                    counter.getDeleteCount());
        }
    }

    private void reportFallback(AdminException cause) {
        notices.accept("the rows are sent as ordinary writes, because no job can load them: "
                + cause.getOutcome().getReason());
    }
}
