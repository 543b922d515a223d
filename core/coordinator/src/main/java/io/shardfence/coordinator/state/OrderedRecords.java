package io.shardfence.coordinator.state;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyValueStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Stored records that can be found by id, and listed in the order of their creation. */
public final class OrderedRecords<T extends MessageLite> {
    private static final int MAX_LISTED_BYTES = 256 << 10;

    private final KeyValueStore store;
    private final StoreKeys records;
    private final StoreKeys order;
    private final Parser<T> parser;
    private long count;

    /** {@code nextIndex} is absent at the end of the list. */
    public record Page<T>(List<T> records, OptionalLong nextIndex) {}

    OrderedRecords(KeyValueStore store, StoreKeys records, StoreKeys order, Parser<T> parser, long count) {
        this.store = store;
        this.records = records;
        this.order = order;
        this.parser = parser;
        this.count = count;
    }

    long getCount() {
        return count;
    }

    @Nullable
    T find(String id) {
        byte[] value = store.get(records.createKey(id));
        return value == null ? null : Protos.parse(parser, value);
    }

    void append(String id, T record) {
        store.put(order.createKey(count++), id.getBytes(StandardCharsets.UTF_8));
        update(id, record);
    }

    void update(String id, T record) {
        store.put(records.createKey(id), record.toByteArray());
    }

    String getId(long index) {
        return new String(Objects.requireNonNull(store.get(order.createKey(index))), StandardCharsets.UTF_8);
    }

    /** The other records keep their indexes. */
    void deleteRecord(long index) {
        store.delete(records.createKey(getId(index)));
        store.delete(order.createKey(index));
    }

    /** The page ends early with the record that takes it past {@link #MAX_LISTED_BYTES}. */
    Page<T> readPage(long firstIndex, int limit) {
        List<String> ids = new ArrayList<>();
        List<Long> indexes = new ArrayList<>();
        store.scan(order.createKey(firstIndex), order.createEndKey(), (key, value) -> {
            ids.add(new String(value, StandardCharsets.UTF_8));
            indexes.add(StoreKeys.readNumber(key, 0));
            return ids.size() < limit;
        });
        List<T> listed = new ArrayList<>();
        for (long byteCount = 0; listed.size() < ids.size() && byteCount < MAX_LISTED_BYTES; ) {
            T record = Objects.requireNonNull(find(ids.get(listed.size())));
            listed.add(record);
            byteCount += record.getSerializedSize();
        }
        long nextIndex = listed.isEmpty() ? count : indexes.get(listed.size() - 1) + 1;
        return new Page<>(listed, nextIndex < count ? OptionalLong.of(nextIndex) : OptionalLong.empty());
    }
}
