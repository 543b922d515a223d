package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive rows. {@code next} is the first row that did not fit, or null if none remains. */
public record RowPage(List<Row> rows, @Nullable RowCursor next) {
    static RowPage decode(StorePage page, BiFunction<ByteString, byte[], Row> rowDecoder) {
        List<Row> rows = new ArrayList<>(page.keys().size());
        for (int index = 0; index < page.keys().size(); index++) {
            rows.add(rowDecoder.apply(
                    StoreKeys.decodeKey(page.keys().get(index)), page.values().get(index)));
        }
        byte[] nextKey = page.nextKey();
        return new RowPage(rows, nextKey == null ? null : StoreKeys.decodeCursor(nextKey));
    }

    /** Returns the row with its value in the stored form. */
    static Row createRow(ByteString key, byte[] value) {
        return Row.newBuilder()
                .setKey(key)
                .setValue(UnsafeByteOperations.unsafeWrap(value))
                .build();
    }
}
