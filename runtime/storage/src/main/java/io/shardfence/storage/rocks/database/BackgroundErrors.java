package io.shardfence.storage.rocks.database;

import io.shardfence.protocol.env.KeyRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableFileCreationInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges the errors of flushes, compactions and asynchronous reads. A full disk is retried, and damage is reported. */
public final class BackgroundErrors {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundErrors.class);
    private static final Pattern TABLE_FILE_NAME = Pattern.compile("/\\d+\\.sst");
    public static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {(byte) 0xff});
    private static final long DISK_FULL_DURATION_NS = TimeUnit.SECONDS.toNanos(3);

    private final StoreThreads threads;
    private final Supplier<RocksDB> database;
    private final DamagedTableSearch damagedTableSearch = new DamagedTableSearch();
    /** The key range of each damaged table file, by its name. */
    private final Map<String, KeyRange> corruptFiles = new ConcurrentHashMap<>();
    /** Also holds the damaged files that have been deleted. */
    private final Set<String> reportedFileNames = ConcurrentHashMap.newKeySet();

    private volatile long diskFullTimeNs = System.nanoTime() - DISK_FULL_DURATION_NS;
    private volatile @Nullable Consumer<KeyRange> corruptionListener;

    public BackgroundErrors(StoreThreads threads, Supplier<RocksDB> database) {
        this.threads = threads;
        this.database = database;
    }

    public void setCorruptionListener(Consumer<KeyRange> listener) {
        corruptionListener = listener;
    }

    /** Not {@code onBackgroundError}: RocksJava throws on the reason that a flush without a log reports. */
    public AbstractEventListener createListener(Consumer<StoreThreads.Task> executor) {
        return new AbstractEventListener(
                AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED,
                AbstractEventListener.EnabledEventCallback.ON_COMPACTION_COMPLETED) {
            @Override
            public void onTableFileCreated(TableFileCreationInfo file) {
                submitStatus(file.getStatus());
            }

            @Override
            public void onCompactionCompleted(RocksDB unused, CompactionJobInfo compaction) {
                submitStatus(compaction.status());
            }

            private void submitStatus(Status status) {
                if (status.getCode() == Status.Code.IOError || StateDatabase.isCorruption(status)) {
                    executor.accept(() -> handleError(new RocksDBException(status)));
                }
            }
        };
    }

    /** RocksDB repeats a failed compaction, and the writer a failed flush, every second. */
    public boolean isDiskFull() {
        return System.nanoTime() - diskFullTimeNs < DISK_FULL_DURATION_NS;
    }

    /** Returns the ranges of the damaged files that still exist. A compaction that needs one of them fails. */
    public List<KeyRange> listCorruptRanges() {
        if (corruptFiles.isEmpty()) {
            return List.of();
        }
        corruptFiles
                .keySet()
                .retainAll(database.get().getLiveFilesMetaData().stream()
                        .map(LiveFileMetaData::fileName)
                        .collect(Collectors.toSet()));
        return List.copyOf(corruptFiles.values());
    }

    public void runReportingCorruption(StoreThreads.Task task, Runnable onDamage) throws RocksDBException, IOException {
        try {
            task.run();
        } catch (RocksDBException e) {
            if (!reportCorruption(e)) {
                throw e;
            }
            onDamage.run();
        }
    }

    /** Rethrows {@code error} unless the store can continue. */
    public void handleError(RocksDBException error) throws RocksDBException {
        if (StateDatabase.isDiskFull(error.getStatus())) {
            if (!isDiskFull()) {
                LOG.warn("a flush or compaction will be retried: {}", error.getMessage());
            }
            diskFullTimeNs = System.nanoTime();
        } else if (!reportCorruption(error)) {
            if (!isDamageInUnusedFile(error)) {
                throw error;
            }
            LOG.warn("a flush or compaction will be retried: {}", error.getMessage());
        }
    }

    /** RocksDB checks a new table file before it uses it, and keeps the memtable or the input files if that fails. */
    private boolean isDamageInUnusedFile(RocksDBException error) {
        Matcher name = TABLE_FILE_NAME.matcher(String.valueOf(error.getMessage()));
        return StateDatabase.isCorruption(error.getStatus())
                && name.find()
                && database.get().getLiveFilesMetaData().stream()
                        .noneMatch(file -> file.fileName().equals(name.group()));
    }

    /** Returns false if {@code error} is not damage in a table file, or if nobody listens for that. */
    public boolean reportCorruption(RocksDBException error) {
        Consumer<KeyRange> listener = corruptionListener;
        if (listener == null || !StateDatabase.isCorruption(error.getStatus())) {
            return false;
        }
        List<LiveFileMetaData> files = database.get().getLiveFilesMetaData();
        Matcher name = TABLE_FILE_NAME.matcher(String.valueOf(error.getMessage()));
        Set<String> damagedNames =
                name.find() ? Set.of(name.group()) : damagedTableSearch.findFileNames(database.get(), files);
        for (LiveFileMetaData file : files) {
            if (damagedNames.contains(file.fileName())) {
                // Deleting a range does not unlink a file in level 0, and no later file can be compacted past it.
                KeyRange range =
                        file.level() == 0 ? ALL_KEYS : KeyRange.createClosed(file.smallestKey(), file.largestKey());
                corruptFiles.put(file.fileName(), range);
                if (reportedFileNames.add(file.fileName())) {
                    LOG.error("the keys {} are damaged: {}", range, error.getMessage());
                }
                threads.runOnLogicThread(() -> listener.accept(range));
            }
        }
        return damagedNames.stream().anyMatch(reportedFileNames::contains);
    }
}
