package io.shardfence.storage.rocks;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.storage.ClosableLogStore;
import io.shardfence.storage.GroupCommitter;
import io.shardfence.storage.StorageException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Raft logs in a RocksDB instance of their own. The key (group, index) holds an entry's term and payload, and the key
 * (group, 0) the group's first index and metadata.
 */
public final class RocksLogStore implements ClosableLogStore {
    private static final long HEADER_INDEX = 0;
    private static final long END_INDEX = -1;

    private final RocksInstance instance;
    private final RocksDB database;
    private final RocksReader reader;
    private final WriteOptions writeOptions;
    private final WriteBatch batch;
    private final GroupCommitter<RocksDB> committer;
    private final Map<Integer, Group> groups = new TreeMap<>();
    private final Executor logicExecutor;
    private boolean hasUnsyncedWrites;

    /** Callbacks and background failures go to {@code logicExecutor}. */
    public RocksLogStore(Path directory, Executor logicExecutor) {
        this.logicExecutor = logicExecutor;
        instance = new RocksInstance(directory);
        instance.getOptions().setManualWalFlush(true).setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
        writeOptions = instance.registerResource(new WriteOptions());
        batch = instance.registerResource(new WriteBatch());
        database = instance.openDatabase();
        reader = new RocksReader(instance, database, null);
        committer = new GroupCommitter<>(batches -> syncWriteAheadLog(), logicExecutor);
    }

    @Override
    public List<RecoveredLog> recover() {
        Map<Integer, LongArrayList> termsByGroup = new TreeMap<>();
        Map<Integer, ByteArrayOutputStream> tagsByGroup = new TreeMap<>();
        reader.scan(createKey(0, HEADER_INDEX), createKey(Integer.MAX_VALUE, END_INDEX), (key, value) -> {
            int id = ByteBuffer.wrap(key).getInt();
            long index = ByteBuffer.wrap(key).getLong(Integer.BYTES);
            long number = ByteBuffer.wrap(value).getLong();
            LongArrayList terms = termsByGroup.computeIfAbsent(id, unused -> new LongArrayList());
            Group group = groups.computeIfAbsent(id, unused -> new Group());
            if (index == HEADER_INDEX) {
                group.firstIndex = group.nextIndex = number;
                group.metadata = getPayload(value);
            } else if (index == group.nextIndex++) {
                terms.add(number);
                tagsByGroup
                        .computeIfAbsent(id, unused -> new ByteArrayOutputStream())
                        .write(LogStore.getTag(getPayload(value)));
            } else {
                throw StorageException.forCorruption("the log of group " + id + " has a gap before index " + index);
            }
            return true;
        });
        List<RecoveredLog> logs = new ArrayList<>();
        termsByGroup.forEach((id, terms) -> {
            Group group = getGroup(id);
            logs.add(new RecoveredLog(
                    id,
                    group.metadata,
                    group.firstIndex,
                    terms.toLongArray(),
                    tagsByGroup.getOrDefault(id, new ByteArrayOutputStream()).toByteArray()));
        });
        return logs;
    }

    @Override
    public void append(int id, long index, long term, ByteString payload) {
        Group group = getGroup(id);
        if (index < group.firstIndex || index > group.nextIndex) {
            throw new IllegalArgumentException("index " + index + " of group " + id + " is outside " + group.firstIndex
                    + " to " + group.nextIndex);
        }
        writeAtomically(() -> {
            deleteEntries(id, index, group.nextIndex);
            batch.put(createKey(id, index), createValue(term, payload));
        });
        group.nextIndex = index + 1;
    }

    @Override
    public void saveMetadata(int id, ByteString metadata) {
        getGroup(id).metadata = metadata;
        writeAtomically(() -> putHeader(id));
    }

    @Override
    public void reset(int id, long nextIndex) {
        Group group = getGroup(id);
        writeAtomically(() -> {
            deleteEntries(id, group.firstIndex, group.nextIndex);
            group.firstIndex = group.nextIndex = nextIndex;
            putHeader(id);
        });
    }

    @Override
    public void compact(int id, long firstIndex) {
        Group group = groups.get(id);
        if (group != null && firstIndex > group.firstIndex) {
            long newFirstIndex = Math.min(firstIndex, group.nextIndex);
            writeAtomically(() -> {
                deleteEntries(id, group.firstIndex, newFirstIndex);
                group.firstIndex = newFirstIndex;
                putHeader(id);
            });
        }
    }

    @Override
    public void removeGroup(int id) {
        groups.remove(id);
        writeAtomically(() -> deleteEntries(id, HEADER_INDEX, END_INDEX));
    }

    @Override
    public ByteString read(int id, long index) {
        byte[] value = index == HEADER_INDEX ? null : reader.get(createKey(id, index));
        if (value == null) {
            throw new IllegalArgumentException("group " + id + " has no entry at index " + index);
        }
        return getPayload(value);
    }

    @Override
    public void readEntries(int id, long firstIndex, int maxBytes, Consumer<List<ByteString>> onPayloads) {
        List<ByteString> payloads = new ArrayList<>();
        long byteCount = 0;
        do {
            ByteString payload = read(id, firstIndex + payloads.size());
            payloads.add(payload);
            byteCount += payload.size();
        } while (byteCount < maxBytes && firstIndex + payloads.size() < getGroup(id).nextIndex);
        logicExecutor.execute(() -> onPayloads.accept(payloads));
    }

    @Override
    public long getPayloadByteCount(int id, long firstIndex, long endIndex) {
        return LongStream.range(firstIndex, endIndex)
                .map(index -> read(id, index).size())
                .sum();
    }

    /** This store does not measure itself, and so retains nothing for a lagging replica. */
    @Override
    public long getByteCount() {
        return 0;
    }

    @Override
    public void setByteLimit(long byteCount) {}

    @Override
    public long findLastExcessIndex(int id, long byteCount) {
        return getGroup(id).nextIndex - 1;
    }

    @Override
    public void sync(Runnable onDurable) {
        committer.submit(hasUnsyncedWrites ? database : null, onDurable);
        hasUnsyncedWrites = false;
    }

    @Override
    public void close() {
        committer.close();
        reader.close();
        instance.close();
    }

    private void syncWriteAheadLog() {
        try {
            database.flushWal(true);
        } catch (RocksDBException e) {
            throw instance.createError("sync", e);
        }
    }

    private Group getGroup(int id) {
        return groups.computeIfAbsent(id, unused -> new Group());
    }

    private void putHeader(int id) throws RocksDBException {
        Group group = getGroup(id);
        batch.put(createKey(id, HEADER_INDEX), createValue(group.firstIndex, group.metadata));
    }

    private void deleteEntries(int id, long startIndex, long endIndex) throws RocksDBException {
        if (startIndex != endIndex) {
            batch.deleteRange(createKey(id, startIndex), createKey(id, endIndex));
        }
    }

    private void writeAtomically(BatchFiller filler) {
        try {
            batch.clear();
            filler.fillBatch();
            database.write(writeOptions, batch);
            hasUnsyncedWrites = true;
        } catch (RocksDBException e) {
            throw instance.createError("write", e);
        }
    }

    private static byte[] createKey(int id, long index) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(id)
                .putLong(index)
                .array();
    }

    private static byte[] createValue(long number, ByteString payload) {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + payload.size()).putLong(number);
        payload.copyTo(value);
        return value.array();
    }

    private static ByteString getPayload(byte[] value) {
        return UnsafeByteOperations.unsafeWrap(value, Long.BYTES, value.length - Long.BYTES);
    }

    private interface BatchFiller {
        void fillBatch() throws RocksDBException;
    }

    private static final class Group {
        ByteString metadata = ByteString.EMPTY;
        long firstIndex = 1;
        long nextIndex = 1;
    }
}
