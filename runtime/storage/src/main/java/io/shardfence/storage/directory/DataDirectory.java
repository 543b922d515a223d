package io.shardfence.storage.directory;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.DurableFiles;
import io.shardfence.config.NodeEntry;
import io.shardfence.config.StorageMemory;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.env.HistoryStore;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.rocks.database.StartupLinks;
import io.shardfence.storage.rocks.database.StateStoreOptions;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's locked directory. Its identity file keeps another node, cluster or format from using the data. */
public final class DataDirectory implements HistoryStore, AutoCloseable {
    static final String IDENTITY_FILE = "identity.properties";

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String LOCK_FILE = "lock";
    private static final String RECOVERED_ANCESTORS_KEY = "recovered_ancestor_ids";
    private static final String RESTORED_ANCESTORS_KEY = "restored_ancestor_ids";
    private static final String FOUNDER_DISKS_KEY = "founder_disk_ids";
    static final String LOG_DIRECTORY = "log";
    static final String STATE_DIRECTORY = "state";

    private final Path path;
    private final FileChannel lockChannel;
    private final ClusterFile file;
    private final NodeEntry node;
    private final IdentityFiles identityFiles;
    private DirectoryFormat format = DirectoryFormat.CURRENT;
    private ClusterHistory history = ClusterHistory.getDefaultInstance();
    private boolean hasReplacedStores;

    private DataDirectory(Path path, FileChannel lockChannel, ClusterFile file, NodeEntry node) {
        this.path = path;
        this.lockChannel = lockChannel;
        this.file = file;
        this.node = node;
        identityFiles = new IdentityFiles(path);
    }

    /** Creates the directory if needed, locks it and checks its identity. */
    public static DataDirectory open(ClusterFile file, NodeEntry node) {
        Path path = file.getDataDirectory(node);
        try {
            DurableFiles.createDirectories(path);
            FileChannel lockChannel =
                    FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                acquireLock(path, lockChannel);
                DataDirectory directory = new DataDirectory(path, lockChannel, file, node);
                directory.loadIdentity();
                syncFiles(path);
                directory.hasReplacedStores = directory.getReplacedStores().completeRequests();
                return directory;
            } catch (RuntimeException | IOException e) {
                lockChannel.close();
                throw e;
            }
        } catch (IOException e) {
            throw new StorageException(
                    "cannot open data directory " + path + " (" + e.getClass().getSimpleName() + ")", e);
        }
    }

    /** Returns whether the data has an older format, wholly or in part. No node may run on it until it is migrated. */
    public boolean needsMigration() {
        return format.isBefore(DirectoryFormat.CURRENT);
    }

    public DirectoryFormat getFormat() {
        return format;
    }

    /** Records {@code newFormat} durably, after which releases that do not know it refuse the directory. */
    public void setFormat(DirectoryFormat newFormat) {
        writeIdentity(newFormat, history);
        format = newFormat;
    }

    @Override
    public ClusterHistory loadHistory() {
        return history;
    }

    @Override
    public void saveHistory(ClusterHistory newHistory) {
        writeIdentity(format, newHistory);
        history = newHistory;
    }

    public Path getPath() {
        return path;
    }

    public ReplacedStores getReplacedStores() {
        return new ReplacedStores(path);
    }

    /** Returns whether this start has replaced damaged stores by empty ones. */
    public boolean hasReplacedStores() {
        return hasReplacedStores;
    }

    public StartupLinks getStartupLinks() {
        return new StartupLinks(path.resolve(STATE_DIRECTORY));
    }

    public Path getLogDirectory() {
        return path.resolve(LOG_DIRECTORY);
    }

    /** Throws if the log is gone although rows were flushed. A start would take all their replicas for removed ones. */
    public void checkStoresArePresent() {
        if (!hasFile(getLogDirectory(), ".log") && hasFile(path.resolve(STATE_DIRECTORY), ".sst")) {
            throw StorageException.forCorruption(getLogDirectory() + " has no segment, but the state store has data");
        }
    }

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public SegmentedLogStore openLogStore(Executor logicExecutor) {
        return new SegmentedLogStore(getLogDirectory(), logicExecutor);
    }

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public RocksStateStore openStateStore(Executor logicExecutor) {
        // Older formats have a table prefix for each extent and session, which would each get a file.
        boolean partitionsTables = node.role() == NodeEntry.Role.SERVER && !format.isBefore(DirectoryFormat.VERSION_3);
        return new RocksStateStore(
                path.resolve(STATE_DIRECTORY),
                new StateStoreOptions(StorageMemory.getBudgetBytes(file, node), partitionsTables),
                logicExecutor);
    }

    @Override
    public void close() {
        try {
            lockChannel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean hasFile(Path directory, String suffix) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.anyMatch(file -> file.toString().endsWith(suffix));
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            throw new StorageException("cannot list " + directory, e);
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

    /** The files may be an operator's copy that is only in the page cache, and later acknowledgements depend on them. */
    private static void syncFiles(Path path) throws IOException {
        for (Path directory : List.of(path.resolve(LOG_DIRECTORY), path.resolve(STATE_DIRECTORY), path)) {
            // The stores report what is missing or unreadable.
            if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
                continue;
            }
            try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
                for (Path entry : entries) {
                    // Closing any descriptor of the lock file would release the lock.
                    if (Files.isRegularFile(entry) && Files.isReadable(entry) && !entry.endsWith(LOCK_FILE)) {
                        try (FileChannel channel = FileChannel.open(entry)) {
                            channel.force(true);
                        }
                    }
                }
            }
            DurableFiles.syncDirectory(directory);
        }
    }

    private void loadIdentity() throws IOException {
        if (Stream.of(IDENTITY_FILE, LOG_DIRECTORY, STATE_DIRECTORY)
                .map(path::resolve)
                .noneMatch(Files::exists)) {
            restrictToOwner(path);
            setFormat(DirectoryFormat.CURRENT);
        }
        String properties = identityFiles.loadProperties();
        Properties identity = new Properties();
        identity.load(new StringReader(properties));
        String formatVersion = identity.getProperty("format_version", "");
        format = DirectoryFormat.findFormat(formatVersion)
                .orElseThrow(
                        () -> new StorageException("data directory " + path + " has format_version " + formatVersion
                                + ", but this release supports cluster version " + VersionRange.SUPPORTED
                                + "; after `upgrade finalize`, start the node with the later release"));
        checkProperty(path, identity, "cluster_id", file.clusterId());
        checkProperty(path, identity, "node_name", node.name());
        checkProperty(path, identity, "node_id", Integer.toString(node.id()));
        history = ClusterHistory.newBuilder()
                .setId(readId(identity, "history_id"))
                .setParentId(readId(identity, "parent_history_id"))
                .setWindowId(readId(identity, "window_id"))
                .addAllRecoveredAncestorIds(readIds(identity, RECOVERED_ANCESTORS_KEY))
                .addAllRestoredAncestorIds(readIds(identity, RESTORED_ANCESTORS_KEY))
                .addAllFounderDiskIds(readIds(identity, FOUNDER_DISKS_KEY))
                .build();
        // A migration that refuses the directory must leave it unchanged.
        if (!needsMigration()) {
            identityFiles.repairFiles(properties);
        }
    }

    /** Formats up to 7 have no such key. Their node takes its history id from its stored topology. */
    private long readId(Properties identity, String key) {
        return parseId(key, identity.getProperty(key, "0"));
    }

    private List<Long> readIds(Properties identity, String key) {
        String text = identity.getProperty(key, "");
        return text.isEmpty()
                ? List.of()
                : Stream.of(text.split(",", -1)).map(id -> parseId(key, id)).toList();
    }

    private long parseId(String key, String text) {
        try {
            return Histories.parseId(text);
        } catch (IllegalArgumentException e) {
            throw new StorageException(
                    path.resolve(IDENTITY_FILE) + " has " + key + " " + text + ", which is not 16 hexadecimal digits",
                    e);
        }
    }

    private void writeIdentity(DirectoryFormat newFormat, ClusterHistory newHistory) {
        identityFiles.saveProperties(
                "format_version=" + newFormat.getVersion() + "\ncluster_id=" + file.clusterId() + "\nnode_name="
                        + node.name() + "\nnode_id=" + node.id() + "\nhistory_id="
                        + Histories.formatId(newHistory.getId()) + "\nparent_history_id="
                        + Histories.formatId(newHistory.getParentId()) + "\nwindow_id="
                        + Histories.formatId(newHistory.getWindowId()) + "\n"
                        + formatIds(RECOVERED_ANCESTORS_KEY, newHistory.getRecoveredAncestorIdsList())
                        + formatIds(RESTORED_ANCESTORS_KEY, newHistory.getRestoredAncestorIdsList())
                        + formatIds(FOUNDER_DISKS_KEY, newHistory.getFounderDiskIdsList()));
    }

    /** The keys are optional, and release 0.7.0 ignores them, so they need no format of their own. */
    private static String formatIds(String key, List<Long> ids) {
        return ids.isEmpty()
                ? ""
                : ids.stream().map(Histories::formatId).collect(Collectors.joining(",", key + "=", "\n"));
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
