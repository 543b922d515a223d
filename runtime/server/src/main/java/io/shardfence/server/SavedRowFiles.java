package io.shardfence.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;

import io.shardfence.config.DurableFiles;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.env.SavedRows;
import io.shardfence.protocol.wire.Row;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link SavedRows} as JSON Lines files, which {@code import} reads. */
final class SavedRowFiles implements SavedRows {
    private static final Logger LOG = LoggerFactory.getLogger(SavedRowFiles.class);
    private static final long MAX_TOTAL_BYTES = 1L << 30;
    private static final Pattern OTHER_ARCHIVE_NAME = Pattern.compile("diverged|damaged-.*");
    private static final String FINISHED_SUFFIX = ".jsonl";
    private static final String UNFINISHED_SUFFIX = ".tmp";

    private final Path directory;
    private final Executor fileExecutor;
    private final Executor logicExecutor;
    private final LongSupplier availableBytes;
    /** The unfinished files that lack rows. Only {@code fileExecutor} uses it. */
    private final Set<String> failedNames = new HashSet<>();

    private final AtomicBoolean listingPending = new AtomicBoolean();
    private volatile List<String> finishedPaths = List.of();
    private volatile List<String> archivePaths = List.of();

    /** {@code fileExecutor} runs tasks in order. {@code availableBytes} gives the free space above the disk's reserve. */
    SavedRowFiles(Path directory, Executor fileExecutor, Executor logicExecutor, LongSupplier availableBytes) {
        this.directory = directory;
        this.fileExecutor = fileExecutor;
        this.logicExecutor = logicExecutor;
        this.availableBytes = availableBytes;
        fileExecutor.execute(() -> streamFiles(UNFINISHED_SUFFIX).forEach(File::delete));
    }

    @Override
    public void appendRows(String name, List<Row> rows, Runnable onWritten) {
        scheduleWrite(name, rows, MAX_TOTAL_BYTES, onWritten);
    }

    @Override
    public void appendIrreplaceableRows(String name, List<Row> rows, Runnable onWritten) {
        scheduleWrite(name, rows, Long.MAX_VALUE, onWritten);
    }

    private void scheduleWrite(String name, List<Row> rows, long maxTotalBytes, Runnable onWritten) {
        long maxBytes = availableBytes.getAsLong();
        fileExecutor.execute(() -> {
            runUnlessFailed(name, () -> writeRows(name, rows, maxBytes, maxTotalBytes));
            logicExecutor.execute(onWritten);
        });
    }

    @Override
    public void finishFile(String name, Consumer<Boolean> onResult) {
        fileExecutor.execute(() -> {
            runUnlessFailed(name, () -> {
                Path path = directory.resolve(name + FINISHED_SUFFIX);
                Files.move(getUnfinishedPath(name), path, StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncDirectory(directory);
                LOG.error("rows that differ between replicas, or that a recovery deletes, are saved in {}", path);
            });
            boolean saved = !failedNames.contains(name);
            deleteUnfinishedFile(name);
            // The scrub takes a file that is not listed for one that an operator has deleted.
            listFinishedFiles();
            logicExecutor.execute(() -> onResult.accept(saved));
        });
    }

    @Override
    public void abortFile(String name) {
        fileExecutor.execute(() -> deleteUnfinishedFile(name));
    }

    /** Returns the previous call's listing, so that the logic thread never waits for the disk. */
    @Override
    public List<String> listFiles() {
        requestListing();
        return finishedPaths;
    }

    @Override
    public List<String> listRowArchives() {
        requestListing();
        return archivePaths;
    }

    private void requestListing() {
        if (listingPending.compareAndSet(false, true)) {
            fileExecutor.execute(() -> {
                listFinishedFiles();
                archivePaths = Stream.ofNullable(
                                directory.resolveSibling("").toFile().listFiles(this::isRowArchive))
                        .flatMap(Stream::of)
                        .map(File::getPath)
                        .sorted()
                        .toList();
                listingPending.set(false);
            });
        }
    }

    private void listFinishedFiles() {
        finishedPaths = streamFiles(FINISHED_SUFFIX).map(File::getPath).sorted().toList();
    }

    private boolean isRowArchive(File file) {
        if (file.equals(directory.toFile())) {
            return !finishedPaths.isEmpty();
        }
        String[] children = OTHER_ARCHIVE_NAME.matcher(file.getName()).matches() ? file.list() : null;
        return children != null && children.length > 0;
    }

    private void writeRows(String name, List<Row> rows, long maxBytes, long maxTotalBytes) throws IOException {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        try (RowLineWriter writer = new RowLineWriter(lines)) {
            for (Row row : rows) {
                writer.acceptRow(row.getKey(), row.getValue());
            }
        }
        if (lines.size() > maxBytes) {
            throw new IOException("the disk is nearly full");
        } else if (streamFiles("").mapToLong(File::length).sum() + lines.size() > maxTotalBytes) {
            throw new IOException("the directory would exceed its limit of " + maxTotalBytes + " bytes");
        }
        DurableFiles.createDirectories(directory);
        Files.write(getUnfinishedPath(name), lines.toByteArray(), CREATE, APPEND, DSYNC);
    }

    private void runUnlessFailed(String name, FileOperation operation) {
        try {
            if (!failedNames.contains(name)) {
                operation.run();
            }
        } catch (IOException e) {
            failedNames.add(name);
            LOG.error("cannot save the rows {} in {}: {}", name, directory, e.toString());
        }
    }

    private void deleteUnfinishedFile(String name) {
        failedNames.remove(name);
        getUnfinishedPath(name).toFile().delete();
    }

    private Path getUnfinishedPath(String name) {
        return directory.resolve(name + UNFINISHED_SUFFIX);
    }

    private Stream<File> streamFiles(String suffix) {
        return Stream.ofNullable(directory.toFile().listFiles((parent, name) -> name.endsWith(suffix)))
                .flatMap(Stream::of);
    }

    private interface FileOperation {
        void run() throws IOException;
    }
}
