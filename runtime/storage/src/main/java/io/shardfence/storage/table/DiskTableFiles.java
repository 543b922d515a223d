package io.shardfence.storage.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.config.DurableFiles;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Table files in a directory. A file's path never changes, and its bytes are never overwritten, so the state store may
 * link to it. The transfers' windows bound the queues of the I/O threads.
 */
public final class DiskTableFiles extends TableFiles implements AutoCloseable {
    private static final int WRITER_THREAD_COUNT = 3;
    private static final int READER_THREAD_COUNT = 2;
    private static final long CLOSE_TIMEOUT_S = 60;

    private final Path directory;
    private final Executor logicExecutor;
    private final LongSupplier marginBytes;
    private final DirectIo directIo;
    private final RecentPieces recentPieces = new RecentPieces();
    private final SecureRandom idGenerator = new SecureRandom();
    private final ExecutorService writers = createThreadPool(WRITER_THREAD_COUNT, "shardfence-table-write");
    private final ExecutorService readers = createThreadPool(READER_THREAD_COUNT, "shardfence-table-read");
    /** The last operation of each file that has any pending. */
    private final Map<Long, CompletableFuture<Void>> lastOperations = new ConcurrentHashMap<>();

    private final Map<Long, Path> labelPaths = new ConcurrentHashMap<>();
    /** Of the bytes appended to each file that has not been verified yet. */
    private final Map<Long, TableChecksum> arrivingChecksums = new ConcurrentHashMap<>();

    private volatile boolean closed;

    /** Keeps the intact inherited files and deletes the others. Callbacks and failures go to {@code logicExecutor}. An arriving file must leave {@code marginBytes} free. */
    public DiskTableFiles(Path directory, Executor logicExecutor, LongSupplier marginBytes) {
        this.marginBytes = marginBytes;
        this.directory = directory;
        this.logicExecutor = logicExecutor;
        try {
            DurableFiles.createDirectories(directory);
            directIo = new DirectIo((int) Files.getFileStore(directory).getBlockSize());
            recoverFiles();
        } catch (IOException e) {
            throw new StorageException("cannot open the table files in " + directory, e);
        }
    }

    /** Returns the id for a file that the caller will write at {@link #getPath}. Any thread may call it. */
    public long generateId() {
        return idGenerator.nextLong();
    }

    /** Any thread may call it. */
    public Path getPath(long id) {
        return directory.resolve(HexFormat.of().toHexDigits(id) + ".sst");
    }

    /** Reads the whole file, for {@link #register}. It blocks, so call it from another thread than the logic thread. */
    public TableFile describeFile(long id) throws IOException {
        return directIo.computeChecksum(getPath(id)).toTableFile(id);
    }

    /** Waits for the operations that are running. As in a crash, those that are queued are lost. */
    @Override
    public void close() {
        closed = true;
        readers.shutdown();
        writers.shutdown();
        try {
            writers.awaitTermination(CLOSE_TIMEOUT_S, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The kernel answers from memory. */
    @Override
    protected long getAvailableByteCount() {
        return directory.toFile().getUsableSpace() - marginBytes.getAsLong();
    }

    /** The remaining fifth is below the state store's reserve. */
    @Override
    protected long getTemporaryMarginByteCount() {
        return marginBytes.getAsLong() * 4 / 5;
    }

    @Override
    protected void appendBytes(long id, ByteString piece, Consumer<Boolean> onResult) {
        submitWrite(id, onResult, () -> {
            TableChecksum checksum = arrivingChecksums.computeIfAbsent(id, unused -> new TableChecksum());
            long offset = checksum.getByteCount();
            directIo.append(getPath(id), piece, checksum);
            recentPieces.add(id, offset, piece);
        });
    }

    @Override
    protected void readBytes(long id, long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
        readers.execute(() -> runOperation(() -> {
            ByteString piece = readPiece(id, offset, byteCount);
            return () -> onPiece.accept(piece);
        }));
    }

    @Override
    protected void computeChecksum(long id, Consumer<@Nullable TableFile> onResult) {
        submitInOrder(id, () -> {
            TableFile actual = describeStoredFile(id);
            return () -> onResult.accept(actual);
        });
    }

    @Override
    protected void deleteFile(long id) {
        submitInOrder(id, () -> {
            arrivingChecksums.remove(id);
            recentPieces.removeFile(id);
            Path labelPath = labelPaths.remove(id);
            if (labelPath != null) {
                Files.deleteIfExists(labelPath);
            }
            Files.deleteIfExists(getPath(id));
            return () -> {};
        });
    }

    /** The first verification of a received file reads nothing. A later one finds damage that happened on the disk. */
    private @Nullable TableFile describeStoredFile(long id) throws IOException {
        TableChecksum checksum = arrivingChecksums.remove(id);
        if (checksum != null) {
            return checksum.toTableFile(id);
        }
        return Files.exists(getPath(id)) ? describeFile(id) : null;
    }

    private @Nullable ByteString readPiece(long id, long offset, int byteCount) throws IOException {
        byte[] array = PieceArrays.allocate(byteCount);
        try {
            boolean complete = recentPieces.read(id, offset, array, byteCount)
                    || directIo.read(getPath(id), offset, array, byteCount);
            return complete ? UnsafeByteOperations.unsafeWrap(array, 0, byteCount) : null;
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** A failed write does not stop the node: the disk may be full, and the file is not yet relied on. */
    private void submitWrite(long id, Consumer<Boolean> onResult, Write write) {
        submitInOrder(id, () -> {
            try {
                write.run();
                return () -> onResult.accept(true);
            } catch (IOException e) {
                LoggerFactory.getLogger(DiskTableFiles.class).warn("cannot write {}: {}", getPath(id), e.toString());
                return () -> onResult.accept(false);
            }
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runOperation reports failures.
    private void submitInOrder(long id, Callable<Runnable> operation) {
        CompletableFuture<Void> future = lastOperations
                .getOrDefault(id, CompletableFuture.completedFuture(null))
                .thenRunAsync(() -> runOperation(operation), writers);
        lastOperations.put(id, future);
        future.thenRun(() -> lastOperations.remove(id, future));
    }

    /** {@code operation} returns the task for the logic thread. */
    private void runOperation(Callable<Runnable> operation) {
        if (closed) {
            return;
        }
        try {
            logicExecutor.execute(operation.call());
        } catch (Throwable failure) {
            logicExecutor.execute(() -> {
                throw StorageException.forFailure("cannot access the table files in " + directory, failure);
            });
        }
    }

    private void recoverFiles() throws IOException {
        List<Path> paths;
        try (Stream<Path> stream = Files.list(directory)) {
            paths = stream.sorted().toList();
        }
        Set<Path> obsoletePaths = new HashSet<>(paths);
        for (Path path : paths) {
            InheritedTable file = InheritedTables.parseLabel(path.getFileName().toString());
            if (file == null) {
                continue;
            }
            Path tablePath = getPath(file.table().getId());
            if (file.table().equals(describeStoredFile(file.table().getId())) && obsoletePaths.remove(tablePath)) {
                obsoletePaths.remove(path);
                labelPaths.put(file.table().getId(), path);
                addInheritedFile(file);
            }
        }
        for (Path path : obsoletePaths) {
            Files.delete(path);
        }
    }

    private static ExecutorService createThreadPool(int threadCount, String name) {
        return Executors.newFixedThreadPool(threadCount, task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        });
    }

    private interface Write {
        void run() throws IOException;
    }
}
