package io.shardfence.api.data;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.RowCursor;
import java.util.List;
import java.util.Optional;

/** Keys in order of position. Any page may be empty; the scan has ended when {@code next} is. */
public record KeyPage(List<ByteString> keys, Optional<RowCursor> next) {
    public static final RowCursor FIRST = RowCursor.getDefaultInstance();
}
