package io.shardfence.storage.directory;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.DurableFiles;
import io.shardfence.config.LogStoreKind;
import io.shardfence.config.NodeEntry;
import io.shardfence.storage.ClosableLogStore;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.RocksLogStore;
import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.rocks.StateStoreOptions;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Properties;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's locked directory. Its identity file keeps another node, cluster or format from using the data. */
public final class DataDirectory implements AutoCloseable {
    static final String IDENTITY_FILE = "identity.properties";

    private static final String FORMAT_VERSION = "2";
    /** Its data is valid in {@link #FORMAT_VERSION}, but its programs would misread newer log entries. */
    private static final String PREVIOUS_FORMAT_VERSION = "1";

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String LOG_DIRECTORY = "log";
    private static final String STATE_DIRECTORY = "state";

    private final Path path;
    private final FileChannel lockChannel;
    private final LogStoreKind logStoreKind;
    private final StateStoreOptions stateOptions;

    private DataDirectory(
            Path path, FileChannel lockChannel, LogStoreKind logStoreKind, StateStoreOptions stateOptions) {
        this.stateOptions = stateOptions;
        this.path = path;
        this.lockChannel = lockChannel;
        this.logStoreKind = logStoreKind;
    }

    /** Creates the directory if needed, locks it and checks its identity. */
    public static DataDirectory open(ClusterFile file, NodeEntry node) {
        Path path = file.getDataDirectory(node);
        try {
            DurableFiles.createDirectories(path);
            FileChannel lockChannel =
                    FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                acquireLock(path, lockChannel);
                return new DataDirectory(
                        path,
                        lockChannel,
                        loadIdentity(path, file, node),
                        new StateStoreOptions(
                                (long) node.storageMemoryMib() << 20, node.role() == NodeEntry.Role.SERVER));
            } catch (RuntimeException | IOException e) {
                lockChannel.close();
                throw e;
            }
        } catch (IOException e) {
            throw new StorageException(
                    "cannot open data directory " + path + " (" + e.getClass().getSimpleName() + ")", e);
        }
    }

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public ClosableLogStore openLogStore(Executor logicExecutor) {
        Path directory = path.resolve(LOG_DIRECTORY);
        return switch (logStoreKind) {
            case SEGMENTED -> new SegmentedLogStore(directory, logicExecutor);
            case ROCKSDB -> new RocksLogStore(directory, logicExecutor);
        };
    }

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public RocksStateStore openStateStore(Executor logicExecutor) {
        return new RocksStateStore(path.resolve(STATE_DIRECTORY), stateOptions, logicExecutor);
    }

    @Override
    public void close() {
        try {
            lockChannel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void acquireLock(Path path, FileChannel lockChannel) throws IOException {
        try {
            if (lockChannel.tryLock() == null) {
                throw new StorageException("data directory " + path + " is in use by another process");
            }
        } catch (OverlappingFileLockException e) {
            throw new StorageException("data directory " + path + " is already open in this process");
        }
    }

    private static LogStoreKind loadIdentity(Path path, ClusterFile file, NodeEntry node) throws IOException {
        Path identityPath = path.resolve(IDENTITY_FILE);
        if (!Files.exists(identityPath)) {
            createIdentity(path, file, node);
        }
        Properties identity = new Properties();
        identity.load(new StringReader(Files.readString(identityPath)));
        boolean needsUpgrade = PREVIOUS_FORMAT_VERSION.equals(identity.getProperty("format_version"));
        if (!needsUpgrade) {
            checkProperty(path, identity, "format_version", FORMAT_VERSION);
        }
        checkProperty(path, identity, "cluster_id", file.clusterId());
        checkProperty(path, identity, "node_name", node.name());
        checkProperty(path, identity, "node_id", Integer.toString(node.id()));
        for (LogStoreKind kind : LogStoreKind.values()) {
            if (kind.toString().equals(identity.getProperty("log_store"))) {
                if (needsUpgrade) {
                    writeIdentity(path, file, node, kind);
                }
                return kind;
            }
        }
        throw StorageException.forCorruption(
                identityPath + " has unknown log_store " + identity.getProperty("log_store"));
    }

    private static void createIdentity(Path path, ClusterFile file, NodeEntry node) throws IOException {
        if (Files.exists(path.resolve(LOG_DIRECTORY)) || Files.exists(path.resolve(STATE_DIRECTORY))) {
            throw StorageException.forCorruption(path + " holds data but no " + IDENTITY_FILE);
        }
        restrictToOwner(path);
        writeIdentity(path, file, node, file.logStore());
    }

    private static void writeIdentity(Path path, ClusterFile file, NodeEntry node, LogStoreKind logStoreKind) {
        DurableFiles.replaceFile(
                path.resolve(IDENTITY_FILE),
                "format_version=" + FORMAT_VERSION + "\ncluster_id=" + file.clusterId() + "\nnode_name=" + node.name()
                        + "\nnode_id=" + node.id() + "\nlog_store=" + logStoreKind + "\n");
    }

    /** The log and the tables hold the rows unencrypted. */
    private static void restrictToOwner(Path path) throws IOException {
        try {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException e) {
            // A mounted volume can belong to another user, who alone may change its mode.
            LOG.warn("cannot set mode 700 on the data directory, so other users may read it: {}", e.getMessage());
        }
    }

    private static void checkProperty(Path path, Properties identity, String key, String expected) {
        String actual = identity.getProperty(key);
        if (!expected.equals(actual)) {
            throw new StorageException(
                    "data directory " + path + " has " + key + " " + actual + ", but this node expects " + expected);
        }
    }
}
