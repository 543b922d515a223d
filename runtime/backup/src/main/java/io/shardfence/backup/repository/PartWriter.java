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
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.RowList;
import io.shardfence.protocol.wire.WorkProgress;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one shard's cut. After each data file it records its progress in the repository, from which any replica
 * continues. Two writers of one part only repeat work: every version of the progress names complete files of the same cut.
 */
public final class PartWriter {
    private static final int BLOCK_BYTES = 384 << 10;
    /** Bounds a block of tiny rows. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    /** One connection to S3 is slower than a disk. Each pending file is in memory. */
    private static final int MAX_PENDING_FILE_COUNT = 2;

    private static final Comparator<RowCursor> ROW_ORDER = Comparator.comparing(
                    RowCursor::getPosition, Long::compareUnsigned)
            .thenComparing(RowCursor::getKey, ByteString.unsignedLexicographicalComparator());

    private final Repository repository;
    private final String backupId;
    private final CutSource source;
    private final int maxFileBytes;
    private final String directory;
    private final BackupPart.Builder part = BackupPart.newBuilder();
    private final RowList.Builder block = RowList.newBuilder();
    private final BlockIndex.Builder index = BlockIndex.newBuilder();
    private final ExecutorService writers = Executors.newFixedThreadPool(MAX_PENDING_FILE_COUNT);
    private final Queue<PendingFile> pendingFiles = new ArrayDeque<>();
    private final SlabPool slabs = new SlabPool();
    private FileBuffer file;
    private int blockBytes;
    private long storedRowCount;

    /** {@code progress} is true once this file and all earlier ones are written. */
    private record PendingFile(Future<?> write, BackupPart progress, Runnable slabRelease) {}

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
        repository
                .findAvailableRecord(getProgressFile(), BackupPart.parser())
                .ifPresentOrElse(part::mergeFrom, this::addRuns);
        try {
            writeRuns(onPage);
            awaitFiles(0);
        } finally {
            writers.shutdownNow();
        }
        writeSummary();
    }

    private void writeRuns(Consumer<WorkProgress.Builder> onPage) throws IOException, InterruptedException {
        long scannedByteCount = 0;
        storedRowCount = part.getRowCount();
        for (BackupRun.Builder run : part.getRunsBuilderList()) {
            Future<CutPage> request = run.hasNext() ? requestPage(run, run.getNext()) : null;
            RowCursor previous = null;
            while (request != null) {
                CutPage page = Failures.awaitResult(request, "read the cut");
                RowCursor next = page.next();
                part.setUnconfirmed(part.getUnconfirmed() || page.unconfirmed());
                request = next == null ? null : requestPage(run, next);
                for (Row row : page.rows().get()) {
                    checkRow(row);
                    previous = checkOrder(previous, row);
                    addRow(row);
                }
                if (next == null || file.getContents().size() >= maxFileBytes) {
                    finishFile(run, next);
                }
                scannedByteCount += page.scannedByteCount();
                onPage.accept(
                        WorkProgress.newBuilder().setRowCount(storedRowCount).setByteCount(scannedByteCount));
            }
        }
    }

    private static void checkRow(Row row) throws IOException {
        if (!RowChecksums.isIntact(row)) {
            throw new IOException("the row of position " + Positions.formatHex(Positions.hashKey(row.getKey()))
                    + " no longer matches its checksum; check this machine's memory");
        }
    }

    /** The store orders rows by their stored position, which may be damaged, but readers search by that of the key. */
    private static RowCursor checkOrder(@Nullable RowCursor previous, Row row) throws IOException {
        RowCursor current = RowCursor.newBuilder()
                .setPosition(Positions.hashKey(row.getKey()))
                .setKey(row.getKey())
                .build();
        if (previous != null && ROW_ORDER.compare(previous, current) >= 0) {
            throw new IOException("the row of position " + Positions.formatHex(previous.getPosition()) + " or "
                    + Positions.formatHex(current.getPosition())
                    + " is stored at another position; run `shardfence scrub start`");
        }
        return current;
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

    private void addRow(Row row) {
        int rowBytes = row.getKey().size() + row.getValue().size();
        part.setRowCount(part.getRowCount() + 1).setByteCount(part.getByteCount() + rowBytes);
        block.addRows(row);
        blockBytes += ROW_OVERHEAD_BYTES + rowBytes;
        if (blockBytes >= BLOCK_BYTES) {
            finishBlock();
        }
    }

    private void finishBlock() {
        if (block.getRowsCount() > 0) {
            index.addBlocks(BlobSpan.newBuilder()
                    .setBlob(file.appendBlob(block.build(), slabs::copyBlob).toBuilder()
                            .clearFile())
                    .setFirstPosition(Positions.hashKey(block.getRows(0).getKey()))
                    .setLastPosition(Positions.hashKey(
                            block.getRows(block.getRowsCount() - 1).getKey())));
            block.clear();
            blockBytes = 0;
        }
    }

    private void finishFile(BackupRun.Builder run, @Nullable RowCursor next) throws IOException, InterruptedException {
        finishBlock();
        if (next == null) {
            run.clearNext();
        } else {
            run.setNext(next);
        }
        if (index.getBlocksCount() == 0) {
            return;
        }
        run.addFiles(BlobSpan.newBuilder()
                .setBlob(file.appendBlob(index.build()))
                .setFirstPosition(index.getBlocks(0).getFirstPosition())
                .setLastPosition(index.getBlocks(index.getBlocksCount() - 1).getLastPosition()));
        awaitFiles(MAX_PENDING_FILE_COUNT - 1);
        FileBuffer finished = file;
        Future<?> write = writers.submit(() -> {
            repository.writeFile(finished);
            return null;
        });
        pendingFiles.add(new PendingFile(write, part.build(), slabs.sealSlabs()));
        index.clear();
        file = createDataFile();
    }

    private void awaitFiles(int remainingCount) throws IOException, InterruptedException {
        while (pendingFiles.size() > remainingCount) {
            PendingFile oldest = pendingFiles.remove();
            ParallelTasks.awaitTask(oldest.write());
            oldest.slabRelease().run();
            repository.writeRecord(getProgressFile(), oldest.progress());
            storedRowCount = oldest.progress().getRowCount();
        }
    }

    private void writeSummary() throws IOException {
        BlobReference reference =
                repository.writeRecord(FileBuffer.createUniqueName(directory + "/part"), part.build());
        long dataByteCount = part.getRunsList().stream()
                .flatMap(run -> run.getFilesList().stream())
                .mapToLong(span -> FileBuffer.getFileSize(span.getBlob()))
                .sum();
        repository.writeRecord(
                Catalog.getSummaryFile(backupId, source.cut().getShard()),
                PartSummary.newBuilder()
                        .setPart(reference)
                        .addAllChunks(source.cut().getChunksList())
                        .setIncremental(part.getIncremental())
                        .setUnconfirmed(part.getUnconfirmed())
                        .setCut(source.cut().toBuilder().clearChunks())
                        .setRowCount(part.getRowCount())
                        .setStoredByteCount(dataByteCount + reference.getLength())
                        .build());
        repository.store.deleteFile(getProgressFile());
    }

    private FileBuffer createDataFile() {
        return repository.createFileBuffer(FileBuffer.createUniqueName(directory + "/rows"));
    }

    private String getProgressFile() {
        return directory + "/progress";
    }
}
