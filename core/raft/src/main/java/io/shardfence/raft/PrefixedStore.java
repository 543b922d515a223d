package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.BulkVisitor;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A private namespace within a store. */
public final class PrefixedStore implements KeyValueStore {
    private final KeyValueStore store;
    private final byte[] prefix;
    private boolean closed;

    public PrefixedStore(KeyValueStore store, byte[] prefix) {
        this.prefix = prefix;
        this.store = store;
    }

    /** Forbids further writes, which would leak into a later user of the prefix. Pending reads never complete. */
    public void close() {
        closed = true;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(addPrefix(key));
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        store.scan(addPrefix(start), addPrefix(end), (key, value) -> visitor.visit(removePrefix(key), value));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        getOpenStore().put(addPrefix(key), value);
    }

    @Override
    public void delete(byte[] key) {
        getOpenStore().delete(addPrefix(key));
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        getOpenStore().deleteRange(addPrefix(start), addPrefix(end));
    }

    @Override
    public void read(List<byte[]> keys, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
        List<byte[]> prefixedKeys = new ArrayList<>(keys.size());
        keys.forEach(key -> prefixedKeys.add(addPrefix(key)));
        store.read(prefixedKeys, maxBytes, values -> {
            if (!closed) {
                onValues.accept(values);
            }
        });
    }

    @Override
    public byte @Nullable [] readCached(byte[] key) {
        return store.readCached(addPrefix(key));
    }

    @Override
    public StoreSnapshot openSnapshot(KeyRange range) {
        return new Snapshot(getOpenStore().openSnapshot(addPrefix(range)));
    }

    /** Returns {@code snapshot}, which is of the underlying store and within this namespace, with the keys of this store. */
    public StoreSnapshot adoptSnapshot(StoreSnapshot snapshot) {
        return new Snapshot(snapshot);
    }

    @Override
    public void ingestTable(long tableId, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd) {
        getOpenStore()
                .ingestTable(
                        tableId,
                        failureRecord == null
                                ? null
                                : new FailureRecord(addPrefix(failureRecord.key()), failureRecord.value()),
                        onEnd);
    }

    @Override
    public void markVersion(KeyRange range, int version) {
        getOpenStore().markVersion(addPrefix(range), version);
    }

    @Override
    public void unmarkVersions(KeyRange range, int lastKeptVersion, int currentVersion) {
        getOpenStore().unmarkVersions(addPrefix(range), lastKeptVersion, currentVersion);
    }

    private KeyValueStore getOpenStore() {
        if (closed) {
            throw new IllegalStateException("a closed state machine used the store " + Arrays.toString(prefix));
        }
        return store;
    }

    private byte[] addPrefix(byte[] key) {
        byte[] prefixed = Arrays.copyOf(prefix, prefix.length + key.length);
        System.arraycopy(key, 0, prefixed, prefix.length, key.length);
        return prefixed;
    }

    private KeyRange addPrefix(KeyRange range) {
        return new KeyRange(addPrefix(range.start()), addPrefix(range.end()));
    }

    private byte[] removePrefix(byte[] key) {
        return Arrays.copyOfRange(key, prefix.length, key.length);
    }

    private final class Snapshot implements StoreSnapshot {
        private final StoreSnapshot snapshot;

        Snapshot(StoreSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public void readPage(
                List<KeyRange> ranges,
                int maxRowCount,
                int maxBytes,
                Consumer<StorePage> onPage,
                Consumer<StorePage> onDamage) {
            snapshot.readPage(
                    addPrefixes(ranges),
                    maxRowCount,
                    maxBytes,
                    page -> onPage.accept(convertPage(page)),
                    page -> onDamage.accept(convertPage(page)));
        }

        @Override
        public void readReversePage(KeyRange range, int maxRowCount, int maxBytes, Consumer<StorePage> onPage) {
            snapshot.readReversePage(addPrefix(range), maxRowCount, maxBytes, page -> onPage.accept(convertPage(page)));
        }

        @Override
        public void scanRows(
                List<KeyRange> ranges, int minVersion, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd) {
            snapshot.scanRows(
                    addPrefixes(ranges),
                    minVersion,
                    skipPrefix(visitor),
                    nextKey -> onEnd.accept(convertNextKey(nextKey)));
        }

        @Override
        public void checkRows(List<KeyRange> ranges, BulkVisitor visitor, Consumer<byte @Nullable []> onEnd) {
            snapshot.checkRows(
                    addPrefixes(ranges), skipPrefix(visitor), nextKey -> onEnd.accept(convertNextKey(nextKey)));
        }

        private BulkVisitor skipPrefix(BulkVisitor visitor) {
            return (key, keyOffset, value) -> visitor.visitRow(key, keyOffset + prefix.length, value);
        }

        /** {@code newPrefix} is absolute, so that the file can be ingested into any namespace. */
        @Override
        public void exportTable(
                List<KeyRange> ranges,
                int strippedByteCount,
                byte[] newPrefix,
                long maxBytes,
                RowCheck check,
                Consumer<TableExport> onExport) {
            snapshot.exportTable(
                    addPrefixes(ranges),
                    prefix.length + strippedByteCount,
                    newPrefix,
                    maxBytes,
                    check,
                    export -> onExport.accept(convertExport(export)));
        }

        @Override
        public void checkTableRows(
                List<KeyRange> ranges,
                int strippedByteCount,
                byte[] newPrefix,
                long maxBytes,
                RowCheck check,
                Consumer<TableExport> onEnd) {
            snapshot.checkTableRows(
                    addPrefixes(ranges),
                    prefix.length + strippedByteCount,
                    newPrefix,
                    maxBytes,
                    check,
                    export -> onEnd.accept(convertExport(export)));
        }

        @Override
        public void saveCheckpoint(ByteString label) {
            snapshot.saveCheckpoint(label);
        }

        @Override
        public boolean isUnreadable() {
            return snapshot.isUnreadable();
        }

        @Override
        public void close() {
            snapshot.close();
        }

        private List<KeyRange> addPrefixes(List<KeyRange> ranges) {
            return ranges.stream().map(PrefixedStore.this::addPrefix).toList();
        }

        private TableExport convertExport(TableExport export) {
            return new TableExport(
                    export.table(), export.rowByteCount(), convertNextKey(export.nextKey()), export.failed());
        }

        private StorePage convertPage(StorePage page) {
            return new StorePage(
                    page.keys().stream().map(PrefixedStore.this::removePrefix).toList(),
                    page.values(),
                    convertNextKey(page.nextKey()));
        }

        private byte @Nullable [] convertNextKey(byte @Nullable [] nextKey) {
            return nextKey == null ? null : removePrefix(nextKey);
        }
    }
}
