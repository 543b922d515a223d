package io.shardfence.storage.rocks.database;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractTableFilter;
import org.rocksdb.ExternalFileIngestionInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileDeletionInfo;
import org.rocksdb.TableProperties;

/**
 * Finds the number of a table file from its properties, which are all that RocksJava gives a table filter. Files with rows of
 * one size can have equal properties, so the highest of their numbers counts. RocksDB reports a file before a reader can see
 * it, or for an ingested one, before a snapshot can include its rows. Any thread may use it.
 */
public final class TableNumbers extends AbstractEventListener {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d+)\\.sst$");

    private final Map<Fingerprint, TreeSet<Long>> numbersByFingerprint = new HashMap<>();
    private final Map<Long, Fingerprint> fingerprintsByNumber = new HashMap<>();
    private final Object loadLock = new Object();
    private boolean hasLoadedEarlierFiles;
    private long highestNumber;

    private record Fingerprint(long dataBytes, long entryCount, long keyBytes, long valueBytes) {
        Fingerprint(TableProperties table) {
            this(table.getDataSize(), table.getNumEntries(), table.getRawKeySize(), table.getRawValueSize());
        }
    }

    TableNumbers() {
        super(
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_EXTERNAL_FILE_INGESTED,
                EnabledEventCallback.ON_TABLE_FILE_DELETED);
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo file) {
        addFile(file.getFilePath(), file.getTableProperties());
    }

    @Override
    public void onExternalFileIngested(RocksDB unused, ExternalFileIngestionInfo file) {
        addFile(file.getInternalFilePath(), file.getTableProperties());
    }

    @Override
    public synchronized void onTableFileDeleted(TableFileDeletionInfo file) {
        parseNumber(file.getFilePath()).ifPresent(number -> {
            Fingerprint fingerprint = fingerprintsByNumber.remove(number);
            numbersByFingerprint.computeIfPresent(fingerprint, (unused, numbers) -> {
                numbers.remove(number);
                return numbers.isEmpty() ? null : numbers;
            });
        });
    }

    /** For the files that exist when the database opens. */
    synchronized void recordName(String path) {
        highestNumber = Math.max(highestNumber, parseNumber(path).orElse(0));
    }

    /** No file with this number or a lower one will hold a later write. */
    public synchronized long getHighestNumber() {
        return highestNumber;
    }

    /** Returns a filter that skips files whose numbers are at most {@code mark}. The first call reads the properties of all files. */
    public AbstractTableFilter createFilter(RocksDB database, long mark) throws RocksDBException {
        synchronized (loadLock) {
            if (!hasLoadedEarlierFiles) {
                database.getPropertiesOfAllTables().forEach(this::addFile);
                hasLoadedEarlierFiles = true;
            }
        }
        return new AbstractTableFilter() {
            @Override
            public boolean filter(TableProperties table) {
                return findNumber(table) > mark;
            }
        };
    }

    private synchronized long findNumber(TableProperties table) {
        TreeSet<Long> numbers = numbersByFingerprint.get(new Fingerprint(table));
        return numbers == null ? Long.MAX_VALUE : numbers.last();
    }

    private synchronized void addFile(String path, TableProperties table) {
        recordName(path);
        parseNumber(path).ifPresent(number -> {
            Fingerprint fingerprint = new Fingerprint(table);
            fingerprintsByNumber.put(number, fingerprint);
            numbersByFingerprint
                    .computeIfAbsent(fingerprint, unused -> new TreeSet<>())
                    .add(number);
        });
    }

    /** RocksDB also reports a flush or a compaction that has written no file. */
    private static OptionalLong parseNumber(String path) {
        Matcher name = FILE_NAME.matcher(path);
        return name.find() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
    }
}
