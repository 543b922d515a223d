package io.shardfence.storage.rocks.database;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The basic options of a database, its error reporting, and the native objects that close with it. */
public final class RocksInstance implements AutoCloseable {
    private static final int NEVER = 1 << 20;

    private final Path directory;
    private final Deque<AbstractNativeReference> resources = new ArrayDeque<>();
    private final Options options;

    /** For reading a store once. */
    public RocksInstance(Path directory) {
        this(directory, new Properties());
    }

    public RocksInstance(Path directory, Properties columnFamilyProperties) {
        this.directory = directory;
        NativeLibrary.load(directory.resolveSibling("cache"));
        options = registerResource(new Options(
                        registerResource(new DBOptions()),
                        registerResource(
                                columnFamilyProperties.isEmpty()
                                        ? new ColumnFamilyOptions()
                                        : Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(
                                                columnFamilyProperties)))))
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setAllowConcurrentMemtableWrite(false)
                .setArenaBlockSize(1 << 20)
                // A stalled write would block the retry of a failed flush. The writer thread waits by itself instead.
                .setMaxWriteBufferNumber(64)
                .setLevel0SlowdownWritesTrigger(NEVER)
                .setLevel0StopWritesTrigger(NEVER)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setAvoidUnnecessaryBlockingIO(true)
                // A background writer has little in flight, so a log fsync never queues behind a whole file.
                .setBytesPerSync(512 << 10)
                .setStrictBytesPerSync(true)
                .setAvoidFlushDuringShutdown(true)
                .setMaxFileOpeningThreads(1)
                .setManifestPreallocationSize(64 << 10)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setMaxLogFileSize(4 << 20)
                .setKeepLogFileNum(3);
    }

    public Options getOptions() {
        return options;
    }

    /** Closes {@code resource} with this instance, in the reverse order of registration. */
    public <T extends AbstractNativeReference> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    public RocksDB openDatabase() {
        try {
            DurableFiles.createDirectories(directory);
            ManifestCheck.checkManifest(directory);
            return registerResource(BackgroundWork.openDatabase(options, directory));
        } catch (RocksDBException e) {
            close();
            throw createError("open", e);
        } catch (IOException e) {
            close();
            throw new StorageException("cannot create " + directory, e);
        }
    }

    public StorageException createError(String action, RocksDBException cause) {
        String message = "cannot " + action + " " + directory;
        return StateDatabase.isCorruption(cause.getStatus())
                ? StorageException.forCorruption(message + ": " + cause.getMessage())
                : new StorageException(message, cause);
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            if (resources.peek() instanceof RocksDB database) {
                BackgroundWork.removeDatabase(database);
            }
            resources.pop().close();
        }
    }
}
