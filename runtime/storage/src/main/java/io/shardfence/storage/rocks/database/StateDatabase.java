package io.shardfence.storage.rocks.database;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.sst.BlockCompression;
import io.shardfence.storage.sst.TableEncoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;
import org.slf4j.LoggerFactory;

/** The RocksDB database of a state store, and its configuration. See journal/decisions/leveled-state-store.md. */
public final class StateDatabase {
    public static final int LAST_LEVEL = 6;
    public static final long READAHEAD_BYTES = 512 << 10;

    /** Level 0 is compacted at {@link StoreSizes#getBaseLevelBytes}, or at this many files of any size. */
    public static final int LEVEL0_FILE_COUNT = 10;

    /** A file of the last level keeps a deleted value that a snapshot needed, so each is rewritten after this many periods. */
    private static final int LAST_LEVEL_ERASURE_PERIOD_COUNT = 3;

    private static final String PROTECTION_BYTES_PER_KEY = "4";
    private static final int BLOCK_BYTES = TableEncoder.DATA_BLOCK_BYTES;
    public static final int COMPACTION_THREAD_COUNT = 2;
    private static final int MAX_FILES_PER_COMPACTION = 5;
    private static final long RATE_REFILL_PERIOD_US = 10_000;
    private static final long INITIAL_BYTES_PER_SECOND = 64 << 20;
    private static final long TRUNCATION_STEP_BYTES = 4 << 20;
    private static final double MAX_TRASH_RATIO = 1000;
    private static final int CHECKPOINT_OPEN_FILE_COUNT = 64;
    /** The second is for the manifest and CURRENT. */
    private static final Pattern FAILED_READ = Pattern.compile("While pread|While reading file sequentially");

    public final Path directory;
    public final StoreSizes sizes;
    public final RocksInstance instance;
    public final RateLimiter rateLimiter;
    public final SstFileManager fileManager;
    public final Options exportOptions;
    public final Options checkpointOptions;
    public final WriteOptions writeOptions;
    public final MoveActivity moves;
    public final Level0Compactions level0Compactions;
    public final CompactionPriority compactionPriority;
    public final IngestionLinks ingestionLinks;
    public final TableNumbers tableNumbers;
    public final MarkFiles marks;
    public final ManifestMarker manifestMarker;
    public final RocksDB rocks;

    /** The rows that bulk scans have read without RocksDB's merging iterator. */
    public final AtomicLong blockScanRowCount = new AtomicLong();

    public StateDatabase(
            Path directory,
            StoreSizes sizes,
            StateStoreOptions storeOptions,
            boolean directIo,
            MoveActivity moves,
            RocksInstance instance,
            AbstractEventListener listener) {
        this.directory = directory;
        this.sizes = sizes;
        this.moves = moves;
        this.instance = instance;
        level0Compactions = instance.registerResource(new Level0Compactions());
        compactionPriority = instance.registerResource(new CompactionPriority(level0Compactions));
        tableNumbers = instance.registerResource(new TableNumbers());
        manifestMarker = instance.registerResource(new ManifestMarker(directory));
        marks = new MarkFiles(directory.resolve("marks"));
        rateLimiter = instance.registerResource(new RateLimiter(INITIAL_BYTES_PER_SECOND, RATE_REFILL_PERIOD_US));
        try {
            fileManager = instance.registerResource(new SstFileManager(
                    Env.getDefault(), null, INITIAL_BYTES_PER_SECOND, MAX_TRASH_RATIO, TRUNCATION_STEP_BYTES));
        } catch (RocksDBException e) {
            throw instance.createError("open", e);
        }
        exportOptions = createExportOptions();
        checkpointOptions = createExportOptions()
                .setDisableAutoCompactions(true)
                .setSkipStatsUpdateOnDbOpen(true)
                .setMaxOpenFiles(CHECKPOINT_OPEN_FILE_COUNT)
                .setUseDirectReads(directIo);
        writeOptions = instance.registerResource(new WriteOptions()).setDisableWAL(true);
        configureCompaction(instance.getOptions(), storeOptions.erasurePeriod());
        configureTables(instance.getOptions());
        if (storeOptions.partitionsTables()) {
            instance.getOptions()
                    .setSstPartitionerFactory(instance.registerResource(
                            new SstPartitionerFixedPrefixFactory(StoreSnapshot.TABLE_PREFIX_BYTES)));
        }
        instance.getOptions()
                // The writer switches memtables at half of this size.
                .setWriteBufferSize(2 * sizes.getMemtableBytes())
                .setArenaBlockSize(256 << 10)
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.01)
                .setMaxOpenFiles(sizes.getOpenFileCount())
                .setSkipStatsUpdateOnDbOpen(true)
                .setMaxManifestFileSize(sizes.getTableFileBytes())
                .setUseDirectIoForFlushAndCompaction(directIo)
                .setUseDirectReads(directIo)
                .setCompactionReadaheadSize(READAHEAD_BYTES)
                .setRateLimiter(rateLimiter)
                .setSstFileManager(fileManager)
                // Otherwise one failed flush or compaction makes the database read-only. The listener judges errors.
                .setParanoidChecks(false)
                .setListeners(List.of(
                        instance.registerResource(listener),
                        level0Compactions,
                        compactionPriority,
                        tableNumbers,
                        manifestMarker));
        ingestionLinks = new IngestionLinks(directory);
        repairManifest();
        restoreIngestedTable();
        rocks = instance.openDatabase();
        manifestMarker.saveSyncedEnd();
        checkTableFiles();
    }

    /** Returns the options that RocksJava has no setter for. The format of the tables can only be set as a whole. */
    public static Properties createColumnFamilyProperties(StoreSizes sizes) {
        Properties properties = new Properties();
        // By default RocksDB rewrites each ingested file, only to reset its sequence numbers, as soon as any snapshot
        // is released.
        properties.setProperty("bottommost_file_compaction_delay", Integer.toUnsignedString(-1));
        // A key that changes in memory hides its row. See journal/decisions/memory-protection.md.
        properties.setProperty("memtable_protection_bytes_per_key", PROTECTION_BYTES_PER_KEY);
        properties.setProperty("block_protection_bytes_per_key", PROTECTION_BYTES_PER_KEY);
        properties.setProperty("paranoid_file_checks", "true");
        List<String> tableFormat = List.of(
                "detect_filter_construct_corruption=true",
                "block_size=" + BLOCK_BYTES,
                "index_type=kTwoLevelIndexSearch",
                "block_cache={capacity=" + sizes.getCacheBytes() + ";num_shard_bits=3;high_pri_pool_ratio=0.5}",
                "filter_policy=bloomfilter:10",
                "partition_filters=true",
                "cache_index_and_filter_blocks=true",
                // Every read checks every file of level 0.
                "pin_l0_filter_and_index_blocks_in_cache=true",
                "pin_top_level_index_and_filter=true");
        properties.setProperty("block_based_table_factory", "{" + String.join(";", tableFormat) + "}");
        return properties;
    }

    public static boolean isDiskFull(@Nullable Status status) {
        return status != null && status.getSubCode() == Status.SubCode.NoSpace;
    }

    /** Includes a block that the disk or the file system refuses to read. RocksDB's own words are not localized. */
    public static boolean isCorruption(@Nullable Status status) {
        return status != null
                && (status.getCode() == Status.Code.Corruption
                        || (status.getCode() == Status.Code.IOError
                                && FAILED_READ
                                        .matcher(String.valueOf(status.getState()))
                                        .find()));
    }

    public static boolean hasCode(RocksDBException error, Status.Code code) {
        return error.getStatus() != null && error.getStatus().getCode() == code;
    }

    /** Returns the table files by level, and by key within a level. */
    public List<LiveTable> listTables() {
        return rocks.getLiveFilesMetaData().stream()
                .map(LiveTable::new)
                .sorted(Comparator.comparingInt(LiveTable::level)
                        .thenComparing(table -> table.range().start(), Arrays::compareUnsigned))
                .toList();
    }

    /** Returns the compressed size of {@code range} in the table files, including deleted and overwritten rows. */
    public long estimateTableBytes(KeyRange range) {
        return estimateBytes(range, SizeApproximationFlag.INCLUDE_FILES);
    }

    /** Adds the memtables to {@link #estimateTableBytes}. */
    public long estimateStoredBytes(KeyRange range) {
        return estimateBytes(range, SizeApproximationFlag.INCLUDE_FILES, SizeApproximationFlag.INCLUDE_MEMTABLES);
    }

    private long estimateBytes(KeyRange range, SizeApproximationFlag... flags) {
        try (Slice start = new Slice(range.start());
                Slice end = new Slice(range.end())) {
            return rocks.getApproximateSizes(List.of(new Range(start, end)), flags)[0];
        }
    }

    /** Returns the range from the first key to the last key of an external table file, or nothing if it is unreadable. */
    public Optional<KeyRange> readTableRange(Path path) {
        try (TableEntries entries = new TableEntries(path, instance.getOptions())) {
            return Optional.ofNullable(entries.readRange());
        } catch (RocksDBException e) {
            if (Files.notExists(path)) {
                // A paused or abandoned transfer deletes its files without waiting for their ingestion.
                LoggerFactory.getLogger(StateDatabase.class)
                        .info("the received file {} was deleted before its ingestion", path);
            } else {
                LoggerFactory.getLogger(StateDatabase.class)
                        .warn("cannot read the received file {}: {}", path, e.getMessage());
            }
            return Optional.empty();
        }
    }

    private void repairManifest() {
        try {
            ManifestMarker.repairManifest(directory);
        } catch (IOException e) {
            throw new StorageException("cannot restore the last page of the manifest in " + directory, e);
        }
    }

    private void restoreIngestedTable() {
        try {
            ingestionLinks.restoreMissingTables(instance.getOptions(), this::readTableRange);
        } catch (RocksDBException e) {
            throw instance.createError("open", e);
        } catch (IOException e) {
            throw new StorageException("cannot restore the last ingested file of " + directory, e);
        }
    }

    /** Without paranoid checks, RocksDB notices a missing file only when it reads it. */
    private void checkTableFiles() {
        Set<String> names = Set.of(Objects.requireNonNull(directory.toFile().list()));
        for (LiveFileMetaData file : rocks.getLiveFilesMetaData()) {
            String name = Path.of(file.fileName()).toFile().getName();
            if (!names.contains(name)) {
                throw StorageException.forCorruption(directory.resolve(name) + " is missing");
            }
            tableNumbers.recordName(name);
        }
    }

    /** A deletion reaches the last level within {@code erasurePeriod}. See journal/decisions/erasure.md. */
    private void configureCompaction(Options options, Duration erasurePeriod) {
        options.setLevelCompactionDynamicLevelBytes(true)
                .setLevel0FileNumCompactionTrigger(LEVEL0_FILE_COUNT)
                .setMaxBytesForLevelBase(sizes.getBaseLevelBytes(0))
                .setTargetFileSizeBase(sizes.getTableFileBytes())
                .setMaxCompactionBytes(MAX_FILES_PER_COMPACTION * sizes.getTableFileBytes())
                .setTtl(erasurePeriod.toSeconds())
                .setPeriodicCompactionSeconds(LAST_LEVEL_ERASURE_PERIOD_COUNT * erasurePeriod.toSeconds());
        setThreadCounts(options);
    }

    /** With {@code max_background_jobs}, one in four threads flushes, and a second compaction waits for a stall. */
    @SuppressWarnings("deprecation")
    private static void setThreadCounts(Options options) {
        options.setMaxBackgroundFlushes(1).setMaxBackgroundCompactions(COMPACTION_THREAD_COUNT);
    }

    /** An export has no filters, like the last level that it will join. */
    private Options createExportOptions() {
        return configureCompression(instance.registerResource(new Options()))
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockSize(BLOCK_BYTES)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setNoBlockCache(true));
    }

    private Options configureCompression(Options options) {
        return options.setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setBottommostCompressionOptions(instance.registerResource(new CompressionOptions())
                        .setLevel(BlockCompression.ZSTD_LEVEL)
                        .setEnabled(true));
    }

    private void configureTables(Options options) {
        configureCompression(options)
                // Nearly every read finds its row, so filters in the last level would cost memory and a read each.
                .setOptimizeFiltersForHits(true);
    }
}
