package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.WorkProgress;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one shard's cut. After each full data file it records its progress in the repository, from which any replica
 * continues. Two writers of one part only repeat work: every version of the progress names complete files of the same cut.
 */
public final class PartWriter {
    /** One connection to S3 is slower than a disk. Each pending file is in memory. */
    private static final int MAX_PENDING_FILE_COUNT = 2;

    /** Compression costs more than the scan, which one thread does. */
    private static final int COMPRESSOR_COUNT = 2;

    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    private final Repository repository;
    private final String backupId;
    private final CutSource source;
    private final int maxFileBytes;
    private final String directory;
    private final BackupPart.Builder part = BackupPart.newBuilder();

    private final ExecutorService writers =
            Executors.newFixedThreadPool(MAX_PENDING_FILE_COUNT, PartWriter::createThread);
    private final ExecutorService compressors =
            Executors.newFixedThreadPool(COMPRESSOR_COUNT, PartWriter::createThread);
    private final Queue<PendingFile> pendingFiles = new ArrayDeque<>();
    private final SlabPool slabs = new SlabPool();
    private DataFile file;
    private long storedRowCount;
    private boolean hasProgressFile;
    /** Of the files that this writer has stored since its last progress record. */
    private long unrecordedByteCount;

    /** Of the last row in the current run. */
    private @Nullable ByteString previousKey;

    private long previousPosition;

    /** {@code progress} is true once this file and all earlier ones are written. */
    private record PendingFile(Future<?> write, int byteCount, BackupPart progress, Runnable slabRelease) {}

    /** The reader of {@code source} is called on this thread, and may call back on any. */
    public PartWriter(Repository repository, String backupId, CutSource source, int maxFileBytes) {
        this.repository = repository;
        this.backupId = backupId;
        this.source = source;
        this.maxFileBytes = maxFileBytes;
        directory = Catalog.getShardDirectory(backupId, source.cut().getShard());
        file = createDataFile();
    }

    /** {@code onPage} receives the rows that are in the repository, and the bytes that this writer has scanned. */
    public void writePart(Consumer<WorkProgress.Builder> onPage) throws IOException, InterruptedException {
        Optional<BackupPart> progress = source.isFirstUpload()
                ? Optional.empty()
                : repository.findAvailableRecord(getProgressFile(), BackupPart.parser());
        progress.ifPresentOrElse(part::mergeFrom, this::addRuns);
        hasProgressFile = progress.isPresent();
        try {
            writeRuns(onPage);
            awaitFiles(0);
        } finally {
            writers.shutdownNow();
            compressors.shutdownNow();
        }
        writeSummary();
    }

    private void writeRuns(Consumer<WorkProgress.Builder> onPage) throws IOException, InterruptedException {
        long scannedByteCount = 0;
        storedRowCount = part.getRowCount();
        for (BackupRun.Builder run : part.getRunsBuilderList()) {
            Future<CutPage> request = run.hasNext() ? requestPage(run, run.getNext()) : null;
            previousKey = null;
            while (request != null) {
                CutPage page = Failures.awaitResult(request, "read the cut");
                RowCursor next = page.next();
                part.setUnconfirmed(part.getUnconfirmed() || page.unconfirmed());
                request = next == null ? null : requestPage(run, next);
                addRows(page.rows().get());
                if (next == null || file.getByteCount() >= maxFileBytes) {
                    finishFile(run, next);
                }
                scannedByteCount += page.scannedByteCount();
                onPage.accept(
                        WorkProgress.newBuilder().setRowCount(storedRowCount).setByteCount(scannedByteCount));
            }
        }
    }

    private void addRows(List<Row> rows) throws IOException {
        long byteCount = 0;
        for (Row row : rows) {
            long position = Positions.hashKey(row.getKey());
            checkRow(position, row);
            checkOrder(position, row.getKey());
            byteCount += row.getKey().size() + row.getValue().size();
            file.addRow(position, row);
        }
        part.setRowCount(part.getRowCount() + rows.size()).setByteCount(part.getByteCount() + byteCount);
    }

    private static void checkRow(long position, Row row) throws IOException {
        if (row.hasChecksum()
                && row.getChecksum() != RowChecksums.computeChecksum(position, row.getKey(), row.getValue())) {
            throw new IOException("the row of position " + Positions.formatHex(position)
                    + " no longer matches its checksum; check this machine's memory");
        }
    }

    /** The store orders rows by their stored position, which may be damaged, but readers search by that of the key. */
    private void checkOrder(long position, ByteString key) throws IOException {
        if (previousKey != null
                && (position == previousPosition
                        ? KEY_ORDER.compare(previousKey, key) >= 0
                        : Long.compareUnsigned(previousPosition, position) > 0)) {
            throw new IOException("the row of position " + Positions.formatHex(previousPosition) + " or "
                    + Positions.formatHex(position) + " is stored at another position; run `shardfence scrub start`");
        }
        previousKey = key;
        previousPosition = position;
    }

    private void addRuns() {
        part.setIncremental(source.incremental()).addRunsBuilder().setNext(RowCursor.getDefaultInstance());
        source.deleteVersions()
                .forEach(version ->
                        part.addRunsBuilder().setDeleteVersion(version).setNext(RowCursor.getDefaultInstance()));
    }

    private Future<CutPage> requestPage(BackupRun.Builder run, RowCursor from) {
        CompletableFuture<CutPage> page = new CompletableFuture<>();
        source.reader().readPage(run.getDeleteVersion(), from, page::complete);
        return page;
    }

    private void finishFile(BackupRun.Builder run, @Nullable RowCursor next) throws IOException, InterruptedException {
        if (next == null) {
            run.clearNext();
        } else {
            run.setNext(next);
        }
        if (file.isEmpty()) {
            return;
        }
        run.addFiles(file.finishFile());
        awaitFiles(MAX_PENDING_FILE_COUNT - 1);
        FileBuffer finished = file.getBuffer();
        Future<?> write = writers.submit(() -> {
            repository.writeFile(finished);
            return null;
        });
        pendingFiles.add(new PendingFile(write, finished.getContents().size(), part.build(), slabs.sealSlabs()));

        file = createDataFile();
    }

    private void awaitFiles(int remainingCount) throws IOException, InterruptedException {
        while (pendingFiles.size() > remainingCount) {
            PendingFile oldest = pendingFiles.remove();
            ParallelTasks.awaitTask(oldest.write());
            oldest.slabRelease().run();
            unrecordedByteCount += oldest.byteCount();
            // The record and its deletion would be half of a small shard's requests.
            if (unrecordedByteCount >= maxFileBytes) {
                hasProgressFile = true;
                repository.writeRecord(getProgressFile(), oldest.progress());
                storedRowCount = oldest.progress().getRowCount();
                unrecordedByteCount = 0;
            }
        }
    }

    private void writeSummary() throws IOException {
        repository.writeRecord(
                Catalog.getSummaryFile(backupId, source.cut().getShard()),
                writePartFile(repository, directory, part.build())
                        .addAllChunks(source.cut().getChunksList())
                        .setCut(source.cut().toBuilder().clearChunks())
                        .build());
        if (hasProgressFile) {
            repository.store.deleteFile(getProgressFile());
        }
    }

    /** Writes the list of the files of {@code part}, and returns its summary without chunks. */
    static PartSummary.Builder writePartFile(Repository repository, String directory, BackupPart part)
            throws IOException {
        return summarizePart(repository.writeRecord(FileBuffer.createUniqueName(directory + "/part"), part), part);
    }

    /** Returns the summary, without chunks, of the {@code part} that is stored at {@code reference}. */
    static PartSummary.Builder summarizePart(BlobReference reference, BackupPart part) {
        List<BlobReference> lastBlobs = Stream.concat(
                        Stream.of(reference),
                        part.getRunsList().stream()
                                .flatMap(run -> run.getFilesList().stream())
                                .map(BlobSpan::getBlob))
                .toList();
        return PartSummary.newBuilder()
                .setPart(reference)
                .setIncremental(part.getIncremental())
                .setUnconfirmed(part.getUnconfirmed())
                .setRowCount(part.getRowCount())
                .setStoredByteCount(
                        lastBlobs.stream().mapToLong(FileBuffer::getFileSize).sum())
                .setFileListHash(lastBlobs.stream()
                        .mapToLong(blob -> ListingCheck.hashFile(blob.getFile(), FileBuffer.getFileSize(blob)))
                        .sum());
    }

    /** Unlike one of the default factory, the thread inherits the low priority of the upload. */
    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "shardfence-backup");
        thread.setDaemon(true);
        return thread;
    }

    private DataFile createDataFile() {
        return repository.createDataFile(directory, slabs, compressors);
    }

    private String getProgressFile() {
        return directory + "/progress";
    }
}
